package frontend

import (
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
)

const proxyWarningEvery = 10 * time.Minute

// proxyUnnamed is the fault of a proxy that nothing in a single request gives away.
const proxyUnnamed port.ProxyFault = "many members announce from this one address, as behind a proxy or a published port that names no client"

var errNoAddress = errors.New("address: the tracker's proxy did not pass it on; tell the staff")

// reportProxyFault tells the operator of an announce whose address is probably a proxy's.
func (s *Server) reportProxyFault(fault port.ProxyFault, from netip.Addr) {
	s.metrics.proxyFaults.Inc()
	s.proxyWarning.Do(func() {
		s.logger.Warn("peers may be refused, or get a proxy's address; see \"TLS and proxies\" in docs/install.md",
			"cause", string(fault), "address", from.String())
	})
}

// The size of a census, and how many of its members make a crowd. A seedbox provider has many members
// at one public address, but not most of a site's. Few members share a private one.
const (
	censusMembers = 64
	privateCrowd  = censusMembers / 8
	publicCrowd   = censusMembers * 3 / 4
	// censusEvery is the pause after a census, during which announces only look its result up.
	censusEvery = time.Second
)

// census finds the addresses that too many members share. It notes the next censusMembers different
// members that announce, pauses, and begins again.
type census struct {
	mu       sync.Mutex
	resumeAt time.Time
	members  map[model.MemberID]netip.Addr
	// crowded is this census's result so far, and wasCrowded the last one's.
	crowded, wasCrowded []netip.Addr
}

// crowds notes an announce, and reports whether its address is crowded. It never waits, and so may miss some.
func (c *census) crowds(member model.MemberID, from netip.Addr, now time.Time) bool {
	if !c.mu.TryLock() {
		return false
	}
	defer c.mu.Unlock()
	if !now.Before(c.resumeAt) && c.members[member] != from {
		c.note(member, from, now)
	}
	return slices.Contains(c.crowded, from) || slices.Contains(c.wasCrowded, from)
}

func (c *census) note(member model.MemberID, from netip.Addr, now time.Time) {
	if c.members == nil {
		c.members = make(map[model.MemberID]netip.Addr, censusMembers)
	}
	c.members[member] = from
	sharing, crowd := 0, publicCrowd
	for _, addr := range c.members {
		if addr == from {
			sharing++
		}
	}
	if from.IsPrivate() || !from.IsGlobalUnicast() {
		crowd = privateCrowd
	}
	if sharing >= crowd && !slices.Contains(c.crowded, from) && len(c.crowded) < censusMembers {
		c.crowded = append(c.crowded, from)
	}
	if len(c.members) == censusMembers {
		c.crowded, c.wasCrowded, c.resumeAt = c.wasCrowded[:0], c.crowded, now.Add(censusEvery)
		clear(c.members)
	}
}
