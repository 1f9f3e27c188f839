package torrent

import (
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// scope is how far an address can be reached from.
type scope uint8

const (
	scopeNone scope = iota
	scopeHost
	scopeSite
	scopeGlobal
)

// sharedSpace is RFC 6598's range, which carriers' NATs and some VPNs use.
var sharedSpace = netip.MustParsePrefix("100.64.0.0/10")

func scopeOf(ip netip.Addr) scope {
	switch ip = ip.Unmap(); {
	case ip.IsLoopback() || ip.IsUnspecified():
		return scopeHost
	case ip.IsPrivate() || ip.IsLinkLocalUnicast() || sharedSpace.Contains(ip):
		return scopeSite
	}
	return scopeGlobal
}

// dialableScopeOf is scopeOf that knows of addresses which nobody can dial. A client at such a one is still anywhere on the Internet.
func dialableScopeOf(ip netip.Addr) scope {
	if model.IsUndialable(ip) {
		return scopeNone
	}
	return scopeOf(ip)
}

// reach returns what decides which of a peer's addresses is kept.
func (f *frame) reach() func(netip.Addr) scope {
	if f.policy.Follows(model.DialableEndpoints) {
		return dialableScopeOf
	}
	return scopeOf
}

// scopeOf returns the narrowest scope whose peers are listed in the reply to a.
func (f *frame) scopeOf(a *model.Announce) scope {
	if !f.policy.Follows(model.PeerActivity) {
		return scopeHost
	}
	return scopeOf(a.Addr.Addr())
}

func reaches4(asker scope, endpoint [6]byte) bool {
	switch endpoint[0] {
	case 0, 10, 100, 127, 169, 172, 192: // no other address is below scopeGlobal
		return asker == scopeHost || scopeOf(netip.AddrFrom4([4]byte(endpoint[:]))) >= asker
	}
	return true
}

// narrow drops the endpoints that a peer of the given scope cannot reach, and should
// not learn of. So a cluster that is all on one host or LAN still lists every peer.
func (e *endpoints) narrow(asker scope) {
	if asker == scopeHost {
		return
	}
	if !reaches4(asker, e.v4) {
		e.v4 = [6]byte{}
	}
	if e.listens6() && scopeOf(netip.AddrFrom16([16]byte(e.v6[:]))) < asker {
		e.v6 = [18]byte{}
	}
}
