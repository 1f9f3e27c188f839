package directory

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// BansMax bounds the bans, which each change sorts anew.
	BansMax = 4096
	// A range with fewer bits than these is taken for a slip.
	rangeBitsMin4, rangeBitsMin6 = 8, 16
)

// The reasons that a banned client is given.
var (
	ErrBannedAddress = errors.New("this address is banned")
	ErrBannedPort    = errors.New("this port is banned; set your client to listen on another")
)

// BanTarget is a range of addresses or, if that is not valid, of ports.
type BanTarget struct {
	Range               netip.Prefix
	FirstPort, LastPort uint16
}

// ParseBanTarget reads an address, a range such as 192.0.2.0/24, a port, or ports such as 6881-6889.
func ParseBanTarget(text string) (target BanTarget, _ error) {
	if addresses, ok := model.ParseRange(text); ok {
		target.Range = addresses
		return target, target.check()
	}
	first, last, several := strings.Cut(text, "-")
	if !several {
		last = first
	}
	port := func(digits string) uint16 {
		n, err := strconv.ParseUint(strings.TrimSpace(digits), 10, 16)
		if err != nil {
			return 0
		}
		return uint16(n)
	}
	target.FirstPort, target.LastPort = port(first), port(last)
	return target, target.check()
}

func (t BanTarget) check() error {
	switch {
	case t.Range.Addr().Is4() && t.Range.Bits() < rangeBitsMin4, t.Range.Addr().Is6() && t.Range.Bits() < rangeBitsMin6:
		return fsm.Refuse(fsm.Invalid, "target: the widest range that can be banned is /%d, or /%d for IPv6", rangeBitsMin4, rangeBitsMin6)
	case t.Range.IsValid():
	case t.FirstPort == 0 || t.LastPort < t.FirstPort:
		return fsm.Refuse(fsm.Invalid, "target: must be an address, a range such as 192.0.2.0/24, a port from 1 to 65535, or ports such as 6881-6889")
	case t.LastPort-t.FirstPort > math.MaxUint16/2:
		return fsm.Refuse(fsm.Invalid, "target: one ban can cover at most half of all ports")
	}
	return nil
}

func (t BanTarget) String() string {
	switch {
	case t.Range.IsValid():
		return t.Range.String()
	case t.FirstPort == t.LastPort:
		return strconv.Itoa(int(t.FirstPort))
	}
	return fmt.Sprintf("%d-%d", t.FirstPort, t.LastPort)
}

// BanID numbers the bans, and is never used again.
type BanID uint64

// Code implements codec.Value.
func (id *BanID) Code(c *codec.Coder) { codec.Uint(c, id) }

// Ban refuses the announces from some addresses, or those that name some ports.
type Ban struct {
	ID            BanID
	Target        BanTarget
	Actor, Reason string
	AtMs          int64
}

// Code implements codec.Value.
func (b *Ban) Code(c *codec.Coder) {
	b.ID.Code(c)
	model.CodeRange(c, &b.Target.Range)
	codec.Uint(c, &b.Target.FirstPort)
	codec.Uint(c, &b.Target.LastPort)
	codec.String(c, &b.Actor)
	codec.String(c, &b.Reason)
	codec.Int(c, &b.AtMs)
}

// banList holds the bans, oldest first. The rest follows from them.
type banList struct {
	bans []Ban
	last BanID

	ranges []netip.Prefix // in order, and none within another
	ports  []uint64       // a bit for each port, or nil if none is banned
}

func (l *banList) Code(c *codec.Coder) {
	codec.Slice(c, &l.bans)
	l.last.Code(c)
	if c.Decoding() {
		l.index()
	}
}

func (l *banList) index() {
	var ranges []netip.Prefix
	l.ranges, l.ports = nil, nil
	for i := range l.bans {
		if target := l.bans[i].Target; target.Range.IsValid() {
			ranges = append(ranges, target.Range)
		} else {
			l.markPorts(int(target.FirstPort), int(target.LastPort))
		}
	}
	slices.SortFunc(ranges, netip.Prefix.Compare)
	for _, next := range ranges {
		if len(l.ranges) == 0 || !l.ranges[len(l.ranges)-1].Contains(next.Addr()) {
			l.ranges = append(l.ranges, next)
		}
	}
}

func (l *banList) markPorts(first, last int) {
	if l.ports == nil {
		l.ports = make([]uint64, (math.MaxUint16+1)/64)
	}
	for port := first; port <= last; port = port | 63 + 1 {
		count := min(last, port|63) - port + 1
		l.ports[port/64] |= math.MaxUint64 >> (64 - count) << (port % 64)
	}
}

func (l *banList) check(endpoint netip.AddrPort) error {
	if len(l.ranges) > 0 {
		addr := endpoint.Addr().Unmap()
		i, begins := slices.BinarySearchFunc(l.ranges, addr, func(r netip.Prefix, addr netip.Addr) int { return r.Addr().Compare(addr) })
		if begins || i > 0 && l.ranges[i-1].Contains(addr) {
			return ErrBannedAddress
		}
	}
	if port := endpoint.Port(); l.ports != nil && l.ports[port/64]&(1<<(port%64)) != 0 {
		return ErrBannedPort
	}
	return nil
}

// BanOf returns the oldest ban in the local copy that covers an endpoint's address, or else its port.
func (d *Directory) BanOf(endpoint netip.AddrPort) (ban Ban, found bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for i := range d.bans.bans {
		if b := &d.bans.bans[i]; b.Target.Range.Contains(endpoint.Addr().Unmap()) {
			return *b, true
		} else if !found && b.Target.FirstPort != 0 && b.Target.FirstPort <= endpoint.Port() && endpoint.Port() <= b.Target.LastPort {
			ban, found = *b, true
		}
	}
	return ban, found
}

// AddBan adds a ban, and gives it its id and time.
var AddBan = action(71, func(d *Directory, at fsm.Stamp, ban *Ban) error {
	l := &d.bans
	if err := errors.Join(ban.Target.check(), CheckText("reason", ban.Reason, 1, ReasonBytesMax)); err != nil {
		return err
	}
	if i := slices.IndexFunc(l.bans, func(b Ban) bool { return b.Target == ban.Target }); i >= 0 {
		return fsm.Refuse(fsm.Conflict, "target: is banned already, by ban %d", l.bans[i].ID)
	}
	if len(l.bans) == BansMax {
		return fsm.Refuse(fsm.Conflict, "there are %d bans already; lift some first", BansMax)
	}
	l.last++
	ban.ID, ban.AtMs = l.last, at.AtMs
	l.bans = append(l.bans, *ban)
	l.index()
	return nil
})

// LiftBan forgets a ban.
var LiftBan = action(72, func(d *Directory, _ fsm.Stamp, id *BanID) error {
	l := &d.bans
	i := slices.IndexFunc(l.bans, func(b Ban) bool { return b.ID == *id })
	if i < 0 {
		return fsm.Refuse(fsm.NotFound, "there is no ban %d; it may have been lifted already", *id)
	}
	l.bans = slices.Delete(l.bans, i, i+1)
	l.index()
	return nil
})

// Bans returns the local copy's bans, oldest first.
func (d *Directory) Bans() []Ban {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return slices.Clone(d.bans.bans)
}

// CheckAddress returns ErrBannedAddress if the local copy bans an address.
func (d *Directory) CheckAddress(addr netip.Addr) error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.bans.check(netip.AddrPortFrom(addr, 0))
}

// checkSender refuses an announce for where it comes from, or for a client that is not what its peer id says.
func (s *state) checkSender(a *model.Announce) error {
	if len(s.settings.Clients) > 0 && s.policy.Follows(model.NetworkBans) && contradicts(a.UserAgent.Bytes(), &a.PeerID) {
		return ErrAgent
	}
	return s.bans.check(a.Addr)
}
