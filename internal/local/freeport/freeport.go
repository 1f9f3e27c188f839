// Package freeport picks addresses for servers that start later, or stop and start again.
package freeport

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
)

// claims holds the UDP twin of every port that this process has picked. Nothing
// can hold a TCP port for a node that is not running yet, or is down for a while,
// so clusters on one machine keep out of each other's way by these.
var claims struct {
	sync.Mutex
	sockets []net.PacketConn
}

// Addrs picks ports below the range that the kernel hands out, so that no outgoing
// connection or other listener can take a node's port either.
func Addrs(host string, count int) ([]string, error) {
	const portLeast, portCount, triesMax = 10_000, 20_000, 1000
	var addrs []string
	for tries := 0; len(addrs) < count; tries++ {
		addr := net.JoinHostPort(host, strconv.Itoa(portLeast+rand.IntN(portCount)))
		if err := claim(addr); err == nil {
			addrs = append(addrs, addr)
		} else if tries >= triesMax {
			return nil, fmt.Errorf("host %s: %w", host, err)
		}
	}
	return addrs, nil
}

// Hold keeps others from picking addresses that a process which has since ended picked for this one.
func Hold(addrs ...string) {
	for _, addr := range addrs {
		if twin, err := net.ListenPacket("udp", addr); err == nil { // otherwise it is held already
			keep(twin)
		}
	}
}

func keep(twin net.PacketConn) {
	claims.Lock()
	defer claims.Unlock()
	claims.sockets = append(claims.sockets, twin)
}

func claim(addr string) error {
	twin, err := net.ListenPacket("udp", addr)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		twin.Close()
		return err
	}
	keep(twin)
	return listener.Close()
}
