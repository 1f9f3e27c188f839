//go:build !linux

package apiport

import "net"

func closedByPeer(net.Conn) bool { return false }
