package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	v1 "github.com/lanternhold/lanternhold/internal/core/frozen/count/v1"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file is how feature level 1 identifies and counts peers.

// announceV1 applies a, and returns the index of its peer's record.
func (s level3) announceV1(sw *swarm, a *model.Announce) (int32, error) {
	self := sw.find(a.Member, &a.PeerID)
	if self == noPeer && !s.withinQuota(sw, a.Member) {
		return noPeer, fsm.Refuse(fsm.Forbidden, "too many peer ids in the last few days")
	}
	s.countAnnounce(sw, a)
	for i := sw.newestOf(a.Member); self == noPeer && i != noPeer; i = sw.peers[i].older {
		if p := &sw.peers[i]; p.role != roleAlias && new(s.counters.v1.record(p)).Adopts(a) {
			self = s.addRecord(sw, aliasOf(a, i))
		}
	}
	if self == noPeer {
		return s.admit(sw, a, sw.latestOf(a.Member)), nil
	}
	self = s.resolve(sw, self)
	s.update(sw, self, a)
	return self, nil
}

// countersV1 holds the records of count/v1. A peer's handle is its position plus one.
type countersV1 struct {
	memory  v1.Memory
	records []v1.Packed
	free    []arena.Handle
}

func (k *countersV1) at(p *peer) *v1.Packed {
	if p.counted == 0 {
		return new(v1.Packed)
	}
	return &k.records[p.counted-1]
}

func (k *countersV1) take(p *peer) *v1.Packed {
	if n := len(k.free); n > 0 {
		p.counted, k.free = k.free[n-1], k.free[:n-1]
	} else {
		k.records = append(k.records, v1.Packed{})
		p.counted = arena.Handle(len(k.records))
	}
	return k.at(p)
}

func (k *countersV1) record(p *peer) v1.Record { return k.memory.Unpack(k.at(p)) }

func (k *countersV1) begin(p *peer, a *model.Announce, nowMs int64) {
	k.memory.Pack(k.take(p), new(v1.Base(a, nowMs)))
}

func (k *countersV1) release(p *peer) {
	if p.counted != 0 {
		k.memory.Release(k.at(p))
		k.free = append(k.free, p.counted)
	}
}

func (k *countersV1) code(c *codec.Coder, p *peer) {
	if c.Decoding() {
		k.take(p)
	}
	k.memory.CodeRecord(c, k.at(p))
}

func (k *countersV1) summary(p *peer) count.Summary { return count.SummaryOfV1(new(k.record(p))) }

func (k *countersV1) count(p *peer, a *model.Announce, nowMs, graceMs int64) (out count.Outcome, before, after count.Summary) {
	r := k.record(p)
	before = count.SummaryOfV1(&r)
	old := k.memory.Observe(&r, a, v1.Time{NowMs: nowMs, GraceMs: graceMs})
	k.memory.Pack(k.at(p), &r)
	return count.OutcomeOfV1(old), before, count.SummaryOfV1(&r)
}

// convertCounters moves every record to the counter of level 2. The swarms must be released.
func (s level3) convertCounters() {
	old := s.counters.v1
	s.counters = newCounters(&s.policy)
	for sw := range s.unpackedSwarms() {
		for i := range sw.peers {
			p := &sw.peers[i]
			export := old.memory.Export(old.at(p))
			p.counted = 0
			if p.role == roleAlias {
				sw.peers[p.position].flags |= flagAliased
			} else {
				s.counters.write(p, new(count.FromV1(&export, &p.id, s.clock.NowMs, s.policy.GraceMs())))
			}
		}
	}
}
