//go:build !linux

package link

import "net"

func readTCP(net.Conn) tcpState { return tcpState{} }
