//go:build !linux

package apiport

import "net"

func endOf(net.Conn) ending { return ending{} }

// descriptorLimit is a guess that suits the usual hard limits of other systems.
func descriptorLimit() int { return 10240 }
