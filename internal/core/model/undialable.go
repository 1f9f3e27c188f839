package model

import "net/netip"

// special6 holds the unspecified address, the translators' prefixes and the one for discarding. Overlays such as Yggdrasil lie just above it.
var special6 = netip.MustParsePrefix("::/7")

// IsUndialable reports whether no peer, on any network, can connect to an address. Such a one is made up by a proxy or a
// translator: Cloudflare's Pseudo IPv4 uses 240.0.0.0/4, and NAT64 uses 64:ff9b::/96.
// The ranges for documentation and benchmarks do not count, since test networks route them.
func IsUndialable(ip netip.Addr) bool {
	if ip = ip.Unmap(); ip.Is4() {
		return IsUndialable4(ip.As4())
	}
	return special6.Contains(ip) && !ip.IsLoopback() || ip.IsMulticast()
}

// IsUndialable4 is IsUndialable for IPv4: "this network", multicast, the reserved range with broadcast, and the translators' 192.0.0.0/24.
func IsUndialable4(ip [4]byte) bool {
	return ip[0] == 0 || ip[0] >= 224 || [3]byte(ip[:3]) == [3]byte{192, 0, 0}
}
