package swarms

import (
	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	v1 "github.com/lanternhold/lanternhold/internal/core/frozen/count/v1"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// countersV1 holds the records of count/v1. A peer's handle is its position plus one.
type countersV1 struct {
	memory  v1.Memory
	records []v1.Packed
	free    []arena.Handle
}

func (k *countersV1) at(p *Peer) *v1.Packed {
	if p.counted == 0 {
		return new(v1.Packed)
	}
	return &k.records[p.counted-1]
}

func (k *countersV1) take(p *Peer) *v1.Packed {
	if n := len(k.free); n > 0 {
		p.counted, k.free = k.free[n-1], k.free[:n-1]
	} else {
		k.records = append(k.records, v1.Packed{})
		p.counted = arena.Handle(len(k.records))
	}
	return k.at(p)
}

func (k *countersV1) Record(p *Peer) v1.Record { return k.memory.Unpack(k.at(p)) }

func (k *countersV1) begin(p *Peer, a *model.Announce, nowMs int64) {
	k.memory.Pack(k.take(p), new(v1.Base(a, nowMs)))
}

func (k *countersV1) release(p *Peer) {
	if p.counted != 0 {
		k.memory.Release(k.at(p))
		k.free = append(k.free, p.counted)
	}
}

func (k *countersV1) code(c *codec.Coder, p *Peer) {
	if c.Decoding() {
		k.take(p)
	}
	k.memory.CodeRecord(c, k.at(p))
}

func (k *countersV1) summary(p *Peer) count.Summary { return count.SummaryOfV1(new(k.Record(p))) }

func (k *countersV1) Count(p *Peer, a *model.Announce, nowMs, graceMs int64) (out count.Outcome, before, after count.Summary) {
	r := k.Record(p)
	before = count.SummaryOfV1(&r)
	old := k.memory.Observe(&r, a, v1.Time{NowMs: nowMs, GraceMs: graceMs})
	k.memory.Pack(k.at(p), &r)
	return count.OutcomeOfV1(old), before, count.SummaryOfV1(&r)
}

// ConvertCounters moves every record to the counter of level 2. The swarms must be released.
func (s *Store) ConvertCounters() {
	old := s.Counters.V1
	s.Counters = newCounters(&s.Policy)
	for sw := range s.Unpacked() {
		for i := range sw.peers {
			p := &sw.peers[i]
			export := old.memory.Export(old.at(p))
			p.counted = 0
			if p.Role == RoleAlias {
				sw.peers[p.Position].Flags |= FlagAliased
			} else {
				s.Counters.Write(p, new(count.FromV1(&export, &p.ID, s.Clock.NowMs, s.Policy.GraceMs())))
			}
		}
	}
}
