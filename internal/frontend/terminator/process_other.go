//go:build !linux

package terminator

import (
	"io"
	"net"
)

func followNode() {}

func direct(conn net.Conn) io.ReadWriter { return conn }
