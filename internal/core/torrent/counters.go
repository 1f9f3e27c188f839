package torrent

import (
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// counters holds what counting remembers of each peer, by peer.counted.
type counters struct {
	arena arena       // of encoded count.Records
	v1    *countersV1 // in its place below feature level 2
	spare []byte      // in which short records change
}

func newCounters(policy *model.Policy) *counters {
	if policy.Has(model.Level2) {
		return new(counters)
	}
	return &counters{v1: new(countersV1)}
}

// read decodes p's record, which must then stay as it is.
func (k *counters) read(p *peer, r *count.Record) { r.Decode(k.arena.get(p.counted)) }

// edit decodes p's record for a change that ends with write. Only one may be under way.
func (k *counters) edit(p *peer, r *count.Record) {
	const roomBytes = 2 * slotBytesMax
	bytes := k.arena.get(p.counted)
	if len(bytes) < slotBytesMax {
		if k.spare == nil {
			k.spare = make([]byte, 0, roomBytes)
		}
		bytes = append(k.spare, bytes...)
	}
	r.Decode(bytes)
}

func (k *counters) write(p *peer, r *count.Record) { k.arena.set(&p.counted, r.Encode()) }

// begin gives p the record of a peer whose first announce is a.
func (k *counters) begin(p *peer, a *model.Announce, nowMs int64) {
	if k.v1 != nil {
		k.v1.begin(p, a, nowMs)
		return
	}
	var r count.Record
	k.edit(p, &r)
	r.Begin(a, nowMs)
	k.write(p, &r)
}

func (k *counters) release(p *peer) {
	if k.v1 != nil {
		k.v1.release(p)
	} else {
		k.arena.release(p.counted)
	}
}

func (k *counters) code(c *codec.Coder, p *peer) {
	if !c.AtLevel(2) {
		k.v1.code(c, p)
		return
	}
	bytes := k.arena.get(p.counted)
	codec.Borrowed(c, &bytes)
	if c.Decoding() && len(bytes) > 0 {
		k.arena.set(&p.counted, bytes)
	}
}

// counted returns where p's counters stand.
func (s *Shard) counted(p *peer) count.Summary {
	if s.counters.v1 != nil {
		return s.counters.v1.summary(p)
	}
	var r count.Record
	s.counters.read(p, &r)
	return r.Summary()
}

// count counts an announce of p, and returns where its counters stood before and after.
func (s *Shard) count(sw *swarm, p *peer, a *model.Announce) (out count.Outcome, before, after count.Summary) {
	nowMs := s.clock.NowMs
	if s.counters.v1 != nil {
		return s.counters.v1.count(p, a, nowMs, s.policy.GraceMs())
	}
	var r count.Record
	var endpoints [2]netip.AddrPort
	s.counters.edit(p, &r)
	before = r.Summary()
	out = r.Observe(a, &count.Arrival{
		NowMs: nowMs, SinceMs: nowMs - p.heardAtMs, HorizonAtMs: s.clock.Ago(s.policy.HorizonMs()),
		Endpoints: sw.appendAddrs(endpoints[:0], p), Policy: &s.policy,
	})
	after = r.Summary()
	s.counters.write(p, &r)
	return out, before, after
}
