//go:build !linux

package link

import (
	"io"
	"net"
)

func readTCP(net.Conn) tcpState { return tcpState{} }

func directAccess(conn net.Conn) (io.Reader, func([]byte) int) { return conn, nil }
