package torrent

import (
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// read decodes p's record, which must then stay as it is.
func (k *counters) read(p *peer, r *count.Record) { k.decode(p, k.arena.Get(p.counted), r) }

func (k *counters) decode(p *peer, bytes []byte, r *count.Record) {
	r.Decode(bytes)
	if p.counted.Long() {
		r.UseIndex(k.indexes[p.counted])
	}
}

// edit decodes p's record for a change that ends with write. Only one may be under way.
func (k *counters) edit(p *peer, r *count.Record) {
	const capacityBytes = 2 * arena.SlotBytesMax
	bytes := k.arena.Get(p.counted)
	if len(bytes) < arena.SlotBytesMax {
		if k.spare == nil {
			k.spare = make([]byte, 0, capacityBytes)
		}
		bytes = append(k.spare, bytes...)
	}
	k.decode(p, bytes, r)
}

func (k *counters) write(p *peer, r *count.Record) { k.set(p, r.Encode()) }

// begin gives p the record of a peer whose first announce is a.
func (k *counters) begin(p *peer, a *model.Announce, nowMs int64, policy *model.Policy) {
	if k.v1 != nil {
		k.v1.begin(p, a, nowMs)
		return
	}
	var r count.Record
	k.edit(p, &r)
	r.Begin(a, nowMs, policy)
	k.write(p, &r)
}

// counted returns where p's counters stand.
func (s level3) counted(p *peer) count.Summary {
	if s.counters.v1 != nil {
		return s.counters.v1.summary(p)
	}
	var r count.Record
	s.counters.read(p, &r)
	return r.Summary()
}

// count counts an announce of p, and returns where its counters stood before and after.
func (s level3) count(sw *swarm, p *peer, a *model.Announce, rivals *count.Rivals) (out count.Outcome, before, after count.Summary) {
	nowMs := s.clock.NowMs
	if s.counters.v1 != nil {
		return s.counters.v1.count(p, a, nowMs, s.policy.GraceMs())
	}
	var r count.Record
	var endpoints [2]netip.AddrPort
	s.counters.edit(p, &r)
	before = r.Summary()
	s.shareChain(&r)
	out = r.Observe(a, &count.Arrival{
		NowMs: nowMs, SinceMs: nowMs - p.heardAtMs, HorizonAtMs: s.clock.Ago(s.policy.HorizonMs()),
		Endpoints: sw.appendAddrs(endpoints[:0], p), Policy: &s.policy, Rivals: rivals, Outage: len(s.clock.OutagesAfter(p.heardAtMs)) > 0,
		Restored: s.restoredSince(p.heardAtMs), OwnID: p.id == a.PeerID,
	})
	if p.heardAtMs < a.Authorization.TookOverAtMs {
		out.Uploaded, out.Downloaded, out.Corrupt = 0, 0, 0 // the hybrid's other hash has counted since, so this is a new base
	}
	after = r.Summary()
	s.earlier.echo.note(&r, a, out.TrackerID)
	s.counters.write(p, &r)
	return out, before, after
}

// restoredSince reports whether the shard has gone on from a backup after a time.
func (s level3) restoredSince(atMs int64) bool {
	if len(s.clock.OutagesAfter(atMs)) == 0 {
		return false
	}
	lost := s.clock.Restores(0)
	return len(lost) > 0 && lost[len(lost)-1].ToMs >= atMs
}

// set stores the bytes of p's record, which is new or has only been edited.
func (k *counters) set(p *peer, bytes []byte) {
	was := p.counted
	k.writes++
	k.arena.Set(&p.counted, bytes)
	if was != p.counted && was.Long() {
		delete(k.indexes, was)
	}
	if was != p.counted && p.counted.Long() {
		k.indexes[p.counted] = count.NewIndex(model.Mix(k.writes))
	}
}

func (s level3) reading(p *peer) reading {
	summary := s.counted(p)
	uploaded, downloaded := summary.Marks()
	return reading{proof.Reading{Uploaded: uploaded, Downloaded: downloaded, Left: summary.Left(), ChangedAtMs: summary.ChangedAtMs()}}
}
