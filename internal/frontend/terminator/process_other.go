//go:build !linux

package terminator

import (
	"io"
	"net"
	"os"
)

func ownBinary() string {
	path, _ := os.Executable() // starting it then fails
	return path
}

func followNode() {}

func direct(conn net.Conn) io.ReadWriter { return conn }
