//go:build !linux

package link

import (
	"io"
	"net"
)

func readTCP(net.Conn) tcpState { return tcpState{} }

func congestionControl(net.Conn) string { return "" }

func setCongestionControl(net.Conn, string) bool { return false }

func directAccess(conn net.Conn) (io.Reader, func([]byte) int) { return conn, nil }
