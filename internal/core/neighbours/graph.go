// Package neighbours gives each member of a storm a fixed, random set of neighbours, and
// keeps the record from which the scorer judges the storm.
//
// With plain peer lists anyone may have sent to anyone, so a swarm's gap says little of
// whose claim is false. With fixed neighbours, a member can have sent only what a few
// known members fetched.
//
// A newcomer is paired with 11 members, each the less connected of two drawn at random
// (Mitzenmacher's power of two choices, which keeps the degrees close). Pairs are mutual,
// so a member has 22 neighbours on average. A leecher that stalls gets more.
//
// Invariants:
//
//   - Whoever a list shows is paired with its reader in the record.
//   - Members are keyed by id, so a new peer id draws nothing.
//   - The record's lists only grow at their ends, so it can be read on another goroutine.
//   - No array holds a pointer, and every draw follows from the caller's seed.
package neighbours

import (
	"math"
	"math/rand/v2"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/slots"
)

const (
	// draws is fitted: fewer slow the downloads, and more blur who sent what.
	draws = 11
	// listedMax is how many of a member's neighbours are listed, the latest first. It is
	// chosen to be more than draws alone ever give.
	listedMax = 64
	pageRings = 128
	// triesMax bounds the search for one neighbour.
	triesMax = 200

	// A leecher that gains under one part in stalledOneIn in a tenth of an interval gets
	// rescueDraws more neighbours. After promptRescues the wait doubles each time. Fitted.
	stalledOneIn, rescueDraws, promptRescues = 100, 2, 8
)

// Graph is one storm's neighbours and record.
type Graph struct {
	// record lacks its Pairs and Progress, which are kept beside it.
	record   evidence.Storm
	pairs    list[evidence.Pair, *evidence.Pair]
	progress list[evidence.Progress, *evidence.Progress]
	// size is the torrent's, and intervalMs the policy's at the start.
	size, intervalMs int64
	nodes            nodeList // in the order of record.Members
	traffic          traffic
	// delivered is set once a window has had the record.
	delivered bool

	// The rest follows from the above, and is no part of a snapshot.
	byMember slots.Table // of positions in record.Members
	// links is a ring of each node's latest neighbours. It is in pages, since growing a
	// storm's in one array would hold up its shard. They are slices, since checking an array's
	// pointer for nil would read the page's first byte, which is one more cache miss.
	links [][][listedMax]uint32
	seats []seat // by node
	// source and random are seeded anew for each draw.
	source rand.PCG
	random *rand.Rand
}

// node is one member. Its times count from the storm's start.
type node struct {
	heardMs                uint32
	stopped, probed, tried bool
	// leechedMs is when it last announced as a leecher, or as one that had just ended.
	leechedMs uint32
	// left is what it still wants, which for a partial seed is less than it lacks.
	left, lacks int64
	// downloaded is how far lacks has fallen in all, so a download counts even if it is hidden.
	uploaded, downloaded int64
	// checkedLeft and checkedMs are from the last check for a stall.
	checkedLeft int64
	checkedMs   uint32
	// sampledMs is when it last went into the record, and changed is set if it has since.
	sampledMs        uint32
	changed          bool
	missedProbes     uint8
	samples, rescues uint16

	// The rest is level 3's. charged is the download that it was charged for, served is set once
	// it has sent a witness a good piece here, and tours counts those that it was booked on.
	charged int64
	served  bool
	// doubted is set by DoubtProbe.
	doubted bool
	tours   uint8
	// provedBytes, from level 4, is its best partial proof. Only a whole one sets served.
	provedBytes int64
}

func (n *node) Code(c *codec.Coder) {
	for _, bytes := range [...]*int64{&n.uploaded, &n.downloaded, &n.left} {
		codec.Int(c, bytes)
	}
	codec.Near(c, &n.lacks, n.left)
	codec.Near(c, &n.checkedLeft, n.left)
	for _, ms := range [...]*uint32{&n.heardMs, &n.leechedMs, &n.checkedMs, &n.sampledMs} {
		codec.Uint(c, ms)
	}
	codec.Flags(c, &n.changed, &n.stopped, &n.probed, &n.tried)
	codec.Uint(c, &n.missedProbes)
	codec.Uint(c, &n.samples)
	codec.Uint(c, &n.rescues)
	if c.AtLevel(3) {
		codec.Int(c, &n.charged)
		codec.Flags(c, &n.served, &n.doubted)
		codec.Uint(c, &n.tours)
	}
	if c.AtLevel(4) {
		codec.Int(c, &n.provedBytes)
	}
}

// Code implements codec.Value.
func (g *Graph) Code(c *codec.Coder) {
	codec.Int(c, &g.record.StartMs)
	codec.Immutable(c, &g.record.Members)
	codec.Int(c, &g.record.Founders)
	g.pairs.Code(c)
	g.progress.Code(c)
	codec.Int(c, &g.size)
	codec.Int(c, &g.intervalMs)
	g.nodes.Code(c)
	g.traffic.Code(c)
	codec.Bool(c, &g.delivered)
	if c.AtLevel(3) {
		codec.Bool(c, &g.record.Toured)
	}
	if !c.Decoding() || c.Err() != nil {
		return
	}
	record, pages := g.record, g.pages()
	pages.Join(&record)
	if !record.Consistent() || g.Len() != len(g.record.Members) || g.size <= 0 || g.intervalMs < bucketsPerInterval {
		c.Fail("a storm's neighbours are inconsistent")
		return
	}
	g.reindex()
	for i := range g.nodes.len {
		g.addRing(i)
	}
	g.seats = make([]seat, g.Len())
	g.reseatAll()
	for _, pair := range record.Pairs {
		*g.place(pair[0]) = pair[1]
		*g.place(pair[1]) = pair[0]
	}
}

// Announce is what the graph needs of one.
type Announce struct {
	Member model.MemberID
	// Uploaded is what it newly claims.
	Uploaded, Left int64
	// Charged is the download that it is newly charged for, from feature level 3.
	Charged int64
	// Seeds is set if it wants nothing, whatever is left.
	Seeds, Stopped bool
	// Downloaded is set if it has downloaded here before. Only a member's first announce is asked.
	Downloaded bool
}

// wants returns what a member still means to download.
func (g *Graph) wants(a *Announce) int64 {
	if a.Seeds {
		return 0
	}
	return min(a.Left, g.size)
}

// New starts a graph among the members that are there, oldest first. The torrent's size must be positive.
func New(founders []Announce, size, intervalMs, nowMs int64, seed uint64) *Graph {
	g := &Graph{size: size, intervalMs: intervalMs}
	g.record.StartMs = nowMs
	for i := range founders {
		if _, known := g.Number(founders[i].Member); !known {
			g.add(&founders[i], 0)
		}
	}
	g.record.Founders = g.Len()
	g.seed(seed)
	for i := range g.nodes.len {
		g.drawFor(i, 0)
	}
	return g
}

// Hear follows an announce. A newcomer or a stalled leecher draws neighbours by the seed.
func (g *Graph) Hear(a *Announce, nowMs int64, seed uint64) {
	atMs := g.sinceStart(nowMs)
	g.advance(atMs)
	self, known := g.Number(a.Member)
	switch {
	case known:
		g.update(self, a, atMs)
		if stalled := g.checkStall(g.nodes.edit(self), atMs); stalled {
			g.seed(seed)
			g.draw(self, rescueDraws, atMs, wanting{math.MinInt64, g.nodes.at(self).left - 1})
		}
	case !a.Stopped:
		g.seed(seed)
		g.drawFor(g.add(a, atMs), atMs)
	}
}

// Resize takes the torrent's present size, which must be positive. Each member keeps the share that it had.
func (g *Graph) Resize(size int64) {
	if size == g.size {
		return
	}
	for i := range g.nodes.len {
		n := g.nodes.edit(i)
		for _, bytes := range [...]*int64{&n.left, &n.lacks, &n.checkedLeft, &n.downloaded} {
			*bytes = model.Scale(*bytes, size, g.size)
		}
	}
	g.size = size
	g.reseatAll()
}

// sinceStart saturates after 49 days, which is longer than a graph lasts at any interval.
func (g *Graph) sinceStart(nowMs int64) uint32 {
	return uint32(min(max(0, nowMs-g.record.StartMs), 1<<32-1))
}

func (g *Graph) add(a *Announce, atMs uint32) uint32 {
	self, left := g.nodes.len, g.wants(a)
	if g.record.Members = append(g.record.Members, a.Member); int(self) < g.byMember.Cap() {
		g.byMember.Add(model.Mix(uint64(a.Member)), int(self))
	} else {
		g.reindex()
	}
	g.nodes.add(&node{left: left, lacks: min(a.Left, g.size), heardMs: atMs, checkedLeft: left, checkedMs: atMs})
	if a.Downloaded {
		g.nodes.edit(self).downloaded = g.size/evidence.WholeCopy + 1 // the least that the record shows
	}
	g.addRing(self)
	g.seats = append(g.seats, seat{})
	g.reseat(self)
	g.sample(self, atMs)
	return self
}

// checkStall reports whether a leecher is due more neighbours, and starts the next wait.
func (g *Graph) checkStall(n *node, atMs uint32) bool {
	waitMs := g.intervalMs / 10 << min(max(n.rescues, promptRescues)-promptRescues, 16)
	if n.left == 0 || n.stopped || int64(atMs-n.checkedMs) < waitMs {
		return false
	}
	stalled := n.checkedLeft-n.left <= g.size/stalledOneIn
	n.checkedLeft, n.checkedMs = n.left, atMs
	if stalled {
		n.rescues++
	}
	return stalled
}

// drawFor never pairs two seeders.
func (g *Graph) drawFor(self, atMs uint32) {
	fits := wanting{1, math.MaxInt64}
	if g.nodes.at(self).left > 0 {
		fits.least = math.MinInt64
	}
	g.draw(self, draws, atMs, fits)
}

// present allows a member to miss one announce at the full interval.
func (g *Graph) present(n *node, atMs uint32) bool { return !n.stopped && g.isRecent(n.heardMs, atMs) }

func (g *Graph) isRecent(heardMs, atMs uint32) bool {
	return int64(atMs)-int64(heardMs) < 5*g.intervalMs/2
}

func (g *Graph) addRing(self uint32) {
	if self%pageRings == 0 {
		g.links = append(g.links, make([][listedMax]uint32, pageRings))
	}
}

func (g *Graph) ring(self uint32) *[listedMax]uint32 { return &g.links[self/pageRings][self%pageRings] }

// place returns where a node's next neighbour goes, and counts that.
func (g *Graph) place(self uint32) *uint32 {
	s := &g.seats[self]
	s.degree++
	return &g.ring(self)[(s.degree-1)%listedMax]
}

func (g *Graph) listed(self uint32) []uint32 {
	return g.ring(self)[:min(g.seats[self].degree, listedMax)]
}

// AppendListed appends the neighbours that a member is shown: all of them, or those that leech.
func (g *Graph) AppendListed(dst []model.MemberID, member model.MemberID, leechersOnly bool) []model.MemberID {
	self, known := g.Number(member)
	if !known {
		return dst
	}
	for _, i := range g.listed(self) {
		if !leechersOnly || g.nodes.at(i).left > 0 {
			dst = append(dst, g.record.Members[i])
		}
	}
	return dst
}

// LeechedAtMs returns when one of a member's neighbours last leeched, which is now while one does.
func (g *Graph) LeechedAtMs(member model.MemberID, nowMs int64) int64 {
	self, known := g.Number(member)
	if !known {
		return g.record.StartMs
	}
	return g.record.StartMs + int64(g.leechedMs(self, g.sinceStart(nowMs)))
}

// FounderLeeched reports whether a member is a founder, and another has leeched since a time. They met before
// there were neighbours, and keep their connections.
func (g *Graph) FounderLeeched(member model.MemberID, sinceMs, nowMs int64) bool {
	self, known := g.Number(member)
	for i := 0; i < g.record.Founders && known && int(self) < g.record.Founders; i++ {
		other := g.nodes.at(uint32(i))
		if i != int(self) && (g.record.StartMs+int64(other.leechedMs) > sinceMs || other.left > 0 && g.present(other, g.sinceStart(nowMs))) {
			return true
		}
	}
	return false
}

func (g *Graph) leechedMs(self, atMs uint32) (latestMs uint32) {
	for _, i := range g.listed(self) {
		other := g.nodes.at(i)
		if other.left > 0 && g.present(other, atMs) {
			return atMs
		}
		latestMs = max(latestMs, other.leechedMs)
	}
	return latestMs
}
