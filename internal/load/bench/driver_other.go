//go:build !linux

package bench

import "net/netip"

// Other systems route only 127.0.0.1 to themselves.
const wideLoopback = false

func newPlainDriver(nodes []netip.AddrPort, inFlight []chan struct{}) (driver, error) {
	return newDialDriver(nodes, inFlight, nil), nil
}
