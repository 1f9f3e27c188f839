package wire

import (
	"net"
	"net/netip"
	"time"
)

// DialerFrom returns a dialler whose connections come from one address.
func DialerFrom(addr netip.Addr, timeout time.Duration) *net.Dialer {
	return &net.Dialer{Timeout: timeout, LocalAddr: &net.TCPAddr{IP: addr.AsSlice()}, Control: sharePorts}
}
