package swarms

import (
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Scope is how far an address can be reached from.
type Scope uint8

const (
	scopeNone Scope = iota
	scopeHost
	scopeSite
	scopeGlobal
)

// sharedSpace is RFC 6598's range, which carriers' NATs and some VPNs use.
var sharedSpace = netip.MustParsePrefix("100.64.0.0/10")

// ScopeOf returns how far an address can be reached from.
func ScopeOf(ip netip.Addr) Scope {
	switch ip = ip.Unmap(); {
	case ip.IsLoopback() || ip.IsUnspecified():
		return scopeHost
	case ip.IsPrivate() || ip.IsLinkLocalUnicast() || sharedSpace.Contains(ip):
		return scopeSite
	}
	return scopeGlobal
}

// dialableScopeOf is ScopeOf that knows of addresses which nobody can dial. A client at such a one is still anywhere on the Internet.
func dialableScopeOf(ip netip.Addr) Scope {
	if model.IsUndialable(ip) {
		return scopeNone
	}
	return ScopeOf(ip)
}

// Reach returns what decides which of a peer's addresses is kept.
func (s *Store) Reach() func(netip.Addr) Scope {
	if s.Policy.Follows(model.DialableEndpoints) {
		return dialableScopeOf
	}
	return ScopeOf
}

// ScopeOfAsker returns the narrowest scope whose peers are listed in the reply to a.
func ScopeOfAsker(a *model.Announce, policy *model.Policy) Scope {
	if !policy.Follows(model.PeerActivity) {
		return scopeHost
	}
	return ScopeOf(a.Addr.Addr())
}

// mayBeNarrow has the first bytes of the IPv4 addresses that are below scopeGlobal. A switch would be mispredicted for most of a list's.
var mayBeNarrow = [256]bool{0: true, 10: true, 100: true, 127: true, 169: true, 172: true, 192: true}

// Reaches4 reports whether a peer of some scope can reach a compact IPv4 endpoint.
func Reaches4(asker Scope, endpoint *[6]byte) bool {
	return asker == scopeHost || !mayBeNarrow[endpoint[0]] || scopeOf4(endpoint) >= asker
}

//go:noinline
func scopeOf4(endpoint *[6]byte) Scope { return ScopeOf(netip.AddrFrom4([4]byte(endpoint[:]))) }

// Narrow drops the endpoints that a peer of the given scope cannot reach, and should
// not learn of. So a cluster that is all on one host or LAN still lists every peer.
func (e *Endpoints) Narrow(asker Scope) {
	if asker == scopeHost {
		return
	}
	if !Reaches4(asker, &e.V4) {
		e.V4 = [6]byte{}
	}
	if e.Listens6() && ScopeOf(netip.AddrFrom16([16]byte(e.V6[:]))) < asker {
		e.V6 = [18]byte{}
	}
}
