package canary

import (
	"encoding/binary"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// hostTag stands for a caller's address, which is not kept. An IPv6 host changes its address within a /64.
type hostTag uint32

func tagOf(addr netip.Addr, salt uint64) hostTag {
	bytes := addr.As16()
	half := bytes[:8]
	if addr.Unmap().Is4() {
		half = bytes[8:]
	}
	return hostTag(model.Mix(salt ^ model.Mix(binary.BigEndian.Uint64(half))))
}

// calls is what one address has shown one canary. Sightings may come twice, and in any order.
type calls struct {
	// Period runs from the first call to the last piece that was announced. It is zero before a call.
	model.Period
	// first and last are the bytes shown at the start and the end of the first connection. Only that one is surely the
	// member's, since a neighbour at its address can learn the endpoint from it.
	first, last int64
	// most is the most bytes shown on any.
	most int64
	// again is set after a second connection. resumed is the fewest bytes that any but the first began with.
	again   bool
	resumed int64
}

func (c *calls) resume(bytes int64) {
	if !c.again || bytes < c.resumed {
		c.again, c.resumed = true, bytes
	}
}

// twoClients reports whether a later connection lacked pieces of the first, which a neighbour may then have made.
func (c *calls) twoClients() bool { return c.again && c.resumed < c.last }

func (c *calls) add(s *model.Sighting) {
	switch {
	case c.FromMs == 0 || s.FromMs < c.FromMs:
		if c.FromMs != 0 {
			c.resume(c.first)
		}
		c.FromMs, c.first, c.last = s.FromMs, s.FirstBytes, s.LastBytes
	case s.FromMs == c.FromMs:
		c.first, c.last = max(c.first, s.FirstBytes), max(c.last, s.LastBytes)
	default:
		c.resume(s.FirstBytes)
	}
	if s.LastBytes > c.most || c.ToMs == 0 {
		c.most, c.ToMs = s.LastBytes, max(c.ToMs, s.ToMs)
	}
}

// bothCalls is what one address has shown a pair of canaries. Each method goes by the machine that saw less.
type bothCalls [2]calls

func (b *bothCalls) code(c *codec.Coder) {
	for i := range b {
		b[i].Code(c)
		codec.Int(c, &b[i].first)
		codec.Int(c, &b[i].last)
		codec.Near(c, &b[i].most, b[i].last)
		codec.Bool(c, &b[i].again)
		codec.Int(c, &b[i].resumed)
	}
}

func (b *bothCalls) called() bool { return b[0].FromMs != 0 && b[1].FromMs != 0 }

// shown returns the most that the caller has held.
func (b *bothCalls) shown() int64 { return min(b[0].most, b[1].most) }

// gained returns how much more that is than it held at first.
func (b *bothCalls) gained() int64 { return min(b[0].most-b[0].first, b[1].most-b[1].first) }

// onFirst returns the same two for the first connections alone.
func (b *bothCalls) onFirst() (shown, gained int64) {
	return min(b[0].last, b[1].last), min(b[0].last-b[0].first, b[1].last-b[1].first)
}

// stranger is a caller from an address to which no canary was given.
type stranger struct {
	host  hostTag
	posts [2]post
	calls bothCalls
	// scans is set once it has called a third endpoint. It is then traced to nobody.
	scans bool
	// owner is the member that was told its two endpoints, or zero.
	owner      model.MemberID
	calledAtMs int64
}

func (s *stranger) Code(c *codec.Coder) {
	codec.Uint(c, &s.host)
	codePosts(c, &s.posts)
	s.calls.code(c)
	codec.Bool(c, &s.scans)
	s.owner.Code(c)
	codec.Int(c, &s.calledAtMs)
}

func (s *stranger) add(at post, sighting *model.Sighting) {
	for i := range s.posts {
		if s.posts[i] == at || s.posts[i] == (post{}) {
			s.posts[i] = at
			s.calls[i].add(sighting)
			return
		}
	}
	s.scans = true
}

func codePosts(c *codec.Coder, posts *[2]post) {
	for i := range posts {
		codec.Uint(c, &posts[i].host)
		codec.AddrPort(c, &posts[i].endpoint)
	}
}

func samePair(a, b *[2]post) bool { return *a == *b || a[0] == b[1] && a[1] == b[0] }
