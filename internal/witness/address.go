package witness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// family is an address family.
type family int

const (
	ipv4 family = iota
	ipv6
	families
)

func familyOf(addr netip.Addr) family {
	if addr.Unmap().Is4() {
		return ipv4
	}
	return ipv6
}

// address is where the machine is in one family. The zero value says that it has none.
type address struct {
	local, public netip.Addr
	// first and last bound the local ports, and shift is what a NAT adds to them.
	first, last uint16
	shift       int
}

// addresses has one address for each family.
type addresses [families]address

func (a addresses) public() (addrs []netip.Addr) {
	for _, one := range a {
		if one.local.IsValid() {
			addrs = append(addrs, one.public)
		}
	}
	return addrs
}

// listen opens a random port of the range, and returns the endpoint that members see.
// Ports that followed a pattern would pick the whole fleet out of peer lists.
func (a address) listen(open func(netip.AddrPort) (*wire.Port, error)) (*wire.Port, netip.AddrPort, error) {
	const triesMax = 1000
	count := int(a.last) - int(a.first) + 1
	start := rand.IntN(count)
	for try := range min(count, triesMax) {
		number := int(a.first) + (start+try)%count
		if count > triesMax {
			number = int(a.first) + rand.IntN(count)
		}
		port, err := open(netip.AddrPortFrom(a.local, uint16(number)))
		if !errors.Is(err, syscall.EADDRINUSE) && !errors.Is(err, syscall.EACCES) {
			return port, netip.AddrPortFrom(a.public, uint16(number+a.shift)), err
		}
	}
	return nil, netip.AddrPort{}, fmt.Errorf("too few of the ports %d to %d are free on %s", a.first, a.last, a.local)
}

// advertised is one item of Config.Advertise.
type advertised struct {
	host string
	port uint16
}

func parseAdvertised(text string) (advertised, error) {
	parsed := advertised{host: strings.Trim(text, "[]")}
	if host, port, err := net.SplitHostPort(text); err == nil {
		number, err := strconv.ParseUint(port, 10, 16)
		if err != nil || number == 0 {
			return parsed, fmt.Errorf("%q has no usable port", text)
		}
		parsed = advertised{host, uint16(number)}
	}
	if addr, _ := netip.ParseAddr(parsed.host); parsed.host == "" || addr.IsUnspecified() || addr.IsMulticast() {
		return parsed, fmt.Errorf("%q is not an address that members can dial", text)
	}
	return parsed, nil
}

// findAddresses returns where the machine is now. A listening address that the
// system no longer has is left out. It fails if a name cannot be looked up.
func (c *Config) findAddresses(ctx context.Context, before addresses) (found addresses, _ error) {
	for _, listen := range c.Listen {
		addr := listen.Addr().Unmap()
		if addr.IsUnspecified() {
			routed, err := AddrTowards(c.APIURLs[0])
			if err != nil {
				return found, fmt.Errorf("listen: name this machine's address: %w", err)
			}
			addr = routed
		}
		if own := &found[familyOf(addr)].local; isLocal(addr) && (!own.IsValid() || !listen.Addr().IsUnspecified()) {
			*own = addr
		}
	}
	for f := range families {
		named := slices.ContainsFunc(c.Listen, func(l netip.AddrPort) bool { return familyOf(l.Addr()) == f && !l.Addr().IsUnspecified() })
		if other := found[1-f].local; !found[f].local.IsValid() && other.IsValid() && !named && !c.SingleFamily {
			found[f].local = counterpart(other, before[f].local)
		}
	}
	for f := range families {
		if a := &found[f]; a.local.IsValid() {
			a.public = a.local
			a.first, a.last = c.ports()
		}
	}
	return found, c.advertise(ctx, &found)
}

func (c *Config) advertise(ctx context.Context, found *addresses) error {
	for _, item := range c.advertised {
		addrs, err := net.DefaultResolver.LookupNetIP(ctx, "ip", item.host)
		if err != nil {
			return fmt.Errorf("advertise: %w", err)
		}
		// The lowest of each family is taken, so that the order of the answer does not matter.
		slices.SortFunc(addrs, func(a, b netip.Addr) int { return b.Compare(a) })
		for _, addr := range addrs {
			if a := &found[familyOf(addr)]; a.local.IsValid() {
				a.public, a.shift = addr.Unmap(), int(cmp.Or(item.port, a.first))-int(a.first)
				a.last = uint16(min(int(a.last), math.MaxUint16-a.shift))
			}
		}
	}
	return nil
}

func isLocal(addr netip.Addr) bool {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(addr, 0)))
	return err == nil && socket.Close() == nil || !errors.Is(err, syscall.EADDRNOTAVAIL) && !errors.Is(err, syscall.EAFNOSUPPORT)
}

// counterpart returns an address of the other family that reaches as far as addr, or
// none. It looks only at the same interface, so that a machine on a VPN stays on it,
// and it keeps the one in use for as long as that lasts.
func counterpart(addr, inUse netip.Addr) netip.Addr {
	candidates := slices.DeleteFunc(interfaceAddrs(addr), func(other netip.Addr) bool {
		fits := other.IsGlobalUnicast() && (addr.IsPrivate() || !other.IsPrivate())
		if addr.IsLoopback() {
			fits = other.IsLoopback()
		}
		return familyOf(other) == familyOf(addr) || !fits || !isLocal(other)
	})
	if slices.Contains(candidates, inUse) {
		return inUse
	}
	if i := slices.IndexFunc(candidates, func(other netip.Addr) bool { return !other.IsPrivate() }); i >= 0 {
		return candidates[i]
	}
	return cmp.Or(candidates...)
}

// interfaceAddrs returns all the addresses of the interface that has addr.
func interfaceAddrs(addr netip.Addr) []netip.Addr {
	interfaces, _ := net.Interfaces() // a system that will not list them has one family
	for _, candidate := range interfaces {
		var addrs []netip.Addr
		networks, _ := candidate.Addrs()
		for _, network := range networks {
			if prefix, err := netip.ParsePrefix(network.String()); err == nil {
				addrs = append(addrs, prefix.Addr())
			}
		}
		if slices.Contains(addrs, addr) || addr.IsLoopback() && candidate.Flags&net.FlagLoopback != 0 {
			return addrs
		}
	}
	return nil
}

// AddrTowards returns the address from which this machine reaches a URL's host.
func AddrTowards(rawURL string) (netip.Addr, error) {
	parsed, err := url.Parse(rawURL)
	if err != nil {
		return netip.Addr{}, err
	}
	// Connecting a datagram socket picks a route and sends nothing.
	socket, err := net.Dial("udp", net.JoinHostPort(parsed.Hostname(), "9"))
	if err != nil {
		return netip.Addr{}, err
	}
	return socket.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(), socket.Close()
}
