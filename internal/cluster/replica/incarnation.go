package replica

import (
	"hash/crc32"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// An Incarnation is a series of runs of one node, each of which the restart marker has joined to the last.
//
// A marker shows only that the node has done nothing since on this machine and path. A copy of its disk may have run elsewhere. That run
// had no marker, so it began an incarnation, and the majority that cleared it heard of that. Every later majority has one
// of those nodes. They ignore the earlier incarnation and tell it so, upon which it puts its replicas in doubt.
type Incarnation struct {
	// Number starts as the time, so that it is seldom too low. One that is too low costs a second inquiry.
	Number uint64
	Spell  spell
}

// Code implements codec.Value.
func (i *Incarnation) Code(c *codec.Coder) {
	codec.Uint(c, &i.Number)
	codec.Uint(c, &i.Spell)
	if i.Number >= counterLimit {
		c.Fail("incarnation %d", i.Number)
	}
}

// supersedes holds both ways for two with one number, since either may be the later.
func (i *Incarnation) supersedes(other Incarnation) bool {
	return i.Spell != 0 && *i != other && i.Number >= other.Number
}

// Incarnations holds the latest that is known of each node.
type Incarnations map[roster.NodeID]Incarnation

// Code implements codec.Value.
func (known *Incarnations) Code(c *codec.Coder) {
	codec.Map(c, (*map[roster.NodeID]Incarnation)(known), codec.Uint[roster.NodeID], func(c *codec.Coder, i *Incarnation) { i.Code(c) })
}

// Add reports whether an incarnation is news.
func (known *Incarnations) Add(node roster.NodeID, heard Incarnation) bool {
	if last, met := (*known)[node]; met && heard.Number <= last.Number {
		return false
	}
	if *known == nil {
		*known = Incarnations{}
	}
	(*known)[node] = heard
	return true
}

func (*Incarnations) tag() tag { return tagIncarnations }

// digest lets two nodes see that they know the same.
func (known *Incarnations) digest() uint32 { return crc32.ChecksumIEEE(codec.Encode(known)) }

func (*spell) tag() tag { return tagSpell }

func (s *spell) Code(c *codec.Coder) { codec.Uint(c, s) }

// resumeIncarnation continues the marker's incarnation, or else begins one in which nothing is cleared.
func (h *Host) resumeIncarnation(boot *Boot) {
	h.incarnations = maps.Clone(boot.Incarnations)
	if i := slices.IndexFunc(boot.Cleared, func(id ID) bool { return id.Node() == 0 }); i >= 0 {
		h.spell = boot.Cleared[i].spell()
		h.incarnations.Add(h.config.Self, Incarnation{Spell: h.spell}) // Feature level 4 keeps no number.
	}
	if own := h.incarnations[h.config.Self]; h.spell == 0 || own.Spell != h.spell {
		boot.Cleared = nil
		h.beginIncarnation(own, h.boot)
	}
	h.publishIncarnations()
}

func (h *Host) beginIncarnation(last Incarnation, random uint64) {
	h.spell = spell(random%spellMask) + 1
	h.incarnations.Add(h.config.Self, Incarnation{Number: max(last.Number+1, uint64(max(0, h.now.UnixMs))), Spell: h.spell})
}

func (h *Host) publishIncarnations() {
	maps.DeleteFunc(h.incarnations, func(node roster.NodeID, _ Incarnation) bool { return h.wasRemoved(node) })
	h.incarnationsDigest = h.incarnations.digest()
	h.env.RestartMarker.SetIncarnations(maps.Clone(h.incarnations))
}

func (h *Host) wasRemoved(node roster.NodeID) bool {
	return node != h.config.Self && slices.Contains(h.plan.Removed, node)
}

// addIncarnations begins a frame with all that this node knows, unless the peer has shown that it knows the same. The spell then names the sender's.
func (h *Host) addIncarnations(p *peer) {
	if p.nodeHeartbeat.info.IncarnationsDigest != h.incarnationsDigest {
		p.addItem(&h.incarnations)
	}
	p.addItem(&h.spell)
}

func (h *Host) receiveIncarnations(heard Incarnations) {
	news := false
	for node, incarnation := range heard {
		news = node != h.config.Self && !h.wasRemoved(node) && h.incarnations.Add(node, incarnation) || news
	}
	if own := heard[h.config.Self]; own.supersedes(h.incarnations[h.config.Self]) {
		h.doubtAll(own)
	} else if news {
		h.publishIncarnations()
	}
}

// superseded reports whether a frame comes from another incarnation than its node's latest.
func (h *Host) superseded(node roster.NodeID, sender spell) bool {
	latest, known := h.incarnations[node]
	return known && latest.Spell != sender
}

// doubtAll withdraws what the restart marker has said of this disk.
func (h *Host) doubtAll(later Incarnation) {
	h.counters[incarnationsSuperseded]++
	h.env.Logger.Warn("the other nodes know of a later run of this node, so this disk may be an older copy, and waits for their answers")
	h.beginIncarnation(later, h.random.Uint64())
	h.publishIncarnations()
	h.doubtReplicas()
}

func (h *Host) doubtReplicas() {
	for _, g := range h.groups {
		g.clearedAside = 0
		if r := g.replica; r != nil && r.trust() != Empty {
			r.doubt()
		}
	}
	h.publishCleared()
	h.nodeHeartbeats.urgent = true
}

// doubt takes a replica out of Raft. Its inquiry begins once every reply that waited for the disk has been dropped.
func (r *replica) doubt() {
	r.stopLeading()
	r.node, r.timer, r.recovery = nil, electionTimer{}, recovery{askAt: Never}
	r.host.afterSync(func() { r.recovery.askAt = 0 })
}
