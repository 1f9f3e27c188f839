package model

import (
	"net/netip"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// ParseRange reads an address, or a range such as 192.0.2.0/24. IPv4 in IPv6's notation becomes IPv4, as a peer's address does.
func ParseRange(text string) (netip.Prefix, bool) {
	text = strings.TrimSpace(text)
	addresses, err := netip.ParsePrefix(text)
	if addr, notAnAddress := netip.ParseAddr(text); notAnAddress == nil {
		addresses, err = addr.Prefix(addr.BitLen())
	}
	if addresses.Addr().Is4In6() {
		addresses = netip.PrefixFrom(addresses.Addr().Unmap(), addresses.Bits()-96)
	}
	return addresses.Masked(), err == nil && addresses.IsValid()
}

// CodeRange codes a range of addresses, which may be the zero one.
func CodeRange(c *codec.Coder, v *netip.Prefix) {
	addr, bits := v.Addr(), v.Bits()
	codec.Addr(c, &addr)
	if codec.Int(c, &bits); c.Decoding() {
		*v = netip.PrefixFrom(addr, bits).Masked()
	}
}
