//go:build !linux

package link

import (
	"net"
	"time"
)

func roundTrip(net.Conn) time.Duration { return 0 }
