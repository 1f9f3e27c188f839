//go:build !linux

package apiport

import "net"

func closedByPeer(net.Conn) bool { return false }

// descriptorLimit is a guess that suits the usual hard limits of other systems.
func descriptorLimit() int { return 10240 }
