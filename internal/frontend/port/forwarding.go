package port

import (
	"bytes"
	"net/netip"
	"slices"
)

// Proxy identifies a trusted proxy. One address, such as 127.0.0.1, may be another proxy's at each front-end node.
type Proxy struct {
	Addr netip.Addr
	// FrontEnd is empty at a node's own port.
	FrontEnd string
}

// ProxyFault is a sign that the proxies in front of the port are set up wrongly.
type ProxyFault string

// The signs. A request with ProxySilent has no address, and must be refused. A client can also cause the last two, by sending such a header itself.
const (
	NoProxyFault   ProxyFault = ""
	ProxySilent    ProxyFault = "a trusted proxy did not name the client in the way that proxy_header says"
	ProxyInvents   ProxyFault = "no peer can dial this address, so it is not listed; a proxy or translator has made it up, as Cloudflare's Pseudo IPv4 does"
	ProxyUntrusted ProxyFault = "the address forwarded a request, and is not in trusted_proxies"
	ProxyDisagrees ProxyFault = "another header names a different client than the one that was believed"
)

// forwarding is what the headers of one request say about its client.
type forwarding struct {
	server *Server

	// listed is the last address in X-Forwarded-For that is not a trusted proxy's, or else
	// the first. Whatever stands before that one was written by it.
	listed    netip.Addr
	hasList   bool
	relayed   bool // something stands before listed
	realIP    netip.Addr
	hasRealIP bool
	// hint is from a CDN's own header. It is never believed, since any client can send it.
	hint netip.Addr
}

func (f *forwarding) parseHeader(name, value []byte) {
	switch {
	case is(name, "X-Forwarded-For"):
		for item := range bytes.SplitSeq(value, []byte(",")) {
			if string(bytes.TrimSpace(item)) == "unix:" {
				continue // nginx's name for another server on its own machine
			}
			if addr := parseAddr(item); !f.hasList || !f.server.trusts(addr) {
				f.relayed = f.relayed || f.hasList && addr != f.listed
				f.listed, f.hasList = addr, true
			}
		}
	case is(name, "X-Real-IP"):
		f.realIP, f.hasRealIP = parseAddr(value), true
	case is(name, "CF-Connecting-IP"), is(name, "True-Client-IP"), is(name, "Fastly-Client-IP"):
		f.hint = parseAddr(value)
	}
}

// client returns the peer's address, or the proxy's if that names none.
func (f *forwarding) client(x *Exchange) (netip.Addr, ProxyFault) {
	source, proxied := f.server.config.ProxyHeader, f.server.trusts(x.remote)
	switch {
	case x.preface == noPreface && !proxied:
		return f.direct(x.remote)
	case x.preface == namelessPreface, source.usesProxyProtocol() != (x.preface == namingPreface):
		return x.remote, ProxySilent
	case source == ProxyProtocol || !proxied:
		return f.direct(x.remote)
	}
	addr, other := f.listed, f.realIP
	if source == RealIP {
		addr, other = f.realIP, netip.Addr{} // home proxies write X-Forwarded-For
	}
	differs := func(other netip.Addr) bool { return other.IsValid() && other != addr && !f.server.trusts(other) }
	switch {
	case !addr.IsValid():
		return x.remote, ProxySilent
	case f.relayed && source != RealIP:
		return addr, ProxyUntrusted
	case differs(other) || differs(f.hint):
		return addr, ProxyDisagrees
	}
	return addr, NoProxyFault
}

// direct is client for a request whose headers are the client's own.
func (f *forwarding) direct(remote netip.Addr) (netip.Addr, ProxyFault) {
	if f.hasList || f.hasRealIP || f.hint.IsValid() {
		return remote, ProxyUntrusted
	}
	return remote, NoProxyFault
}

func parseAddr(item []byte) netip.Addr {
	text := string(bytes.TrimSpace(item))
	addr, err := netip.ParseAddr(text)
	if err != nil {
		withPort, _ := netip.ParseAddrPort(text)
		addr = withPort.Addr()
	}
	return addr.Unmap().WithZone("")
}

func (s *Server) trusts(addr netip.Addr) bool {
	return slices.ContainsFunc(s.config.TrustedProxies, func(proxy netip.Prefix) bool { return proxy.Contains(addr) })
}
