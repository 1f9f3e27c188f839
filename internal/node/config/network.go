package config

import (
	"fmt"
	"net/netip"
)

// Network is a prefix, or one address by itself.
type Network netip.Prefix

// MarshalText implements encoding.TextMarshaler.
func (n Network) MarshalText() ([]byte, error) { return netip.Prefix(n).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *Network) UnmarshalText(text []byte) error {
	prefix, err := netip.ParsePrefix(string(text))
	if addr, notBare := netip.ParseAddr(string(text)); notBare == nil {
		prefix = netip.PrefixFrom(addr, addr.BitLen())
	} else if err != nil {
		return fmt.Errorf("%q is neither an address such as 10.0.0.5 nor a network such as 10.0.0.0/24", text)
	}
	// The ports see an IPv4 client as IPv4, even on an IPv6 socket.
	if mappedBits := 96; prefix.Addr().Is4In6() && prefix.Bits() >= mappedBits {
		prefix = netip.PrefixFrom(prefix.Addr().Unmap(), prefix.Bits()-mappedBits)
	}
	*n = Network(prefix)
	return nil
}

// Proxies returns the trusted proxies.
func (a *Announce) Proxies() (prefixes []netip.Prefix) {
	for _, network := range a.TrustedProxies {
		prefixes = append(prefixes, netip.Prefix(network))
	}
	return prefixes
}
