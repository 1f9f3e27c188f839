package torrent

import (
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// counted returns where p's counters stand.
func (s level3) counted(p *swarms.Peer) count.Summary { return s.swarms.Counters.Summary(p) }

// count counts an announce of p, and returns where its counters stood before and after.
func (s level3) count(sw *swarms.Swarm, p *swarms.Peer, a *model.Announce, rivals *count.Rivals) (out count.Outcome, before, after count.Summary) {
	nowMs := s.frame.Clock.NowMs
	if s.swarms.Counters.V1 != nil {
		return s.swarms.Counters.V1.Count(p, a, nowMs, s.frame.Policy.GraceMs())
	}
	var r count.Record
	var endpoints [2]netip.AddrPort
	s.swarms.Counters.Edit(p, &r)
	before = r.Summary()
	s.shareChain(&r)
	out = r.Observe(a, &count.Arrival{
		NowMs: nowMs, SinceMs: nowMs - p.HeardAtMs, HorizonAtMs: s.frame.Clock.Ago(s.frame.Policy.HorizonMs()),
		Endpoints: sw.AppendAddrs(endpoints[:0], p), Policy: &s.frame.Policy, Rivals: rivals, Outage: len(s.frame.Clock.OutagesAfter(p.HeardAtMs)) > 0,
		Restored: s.restoredSince(p.HeardAtMs), OwnID: p.ID == a.PeerID,
	})
	if p.HeardAtMs < a.Authorization.TookOverAtMs {
		out.Uploaded, out.Downloaded, out.Corrupt = 0, 0, 0 // the hybrid's other hash has counted since, so this is a new base
	}
	after = r.Summary()
	s.earlier.echo.note(&r, a, out.TrackerID)
	s.swarms.Counters.Write(p, &r)
	return out, before, after
}

// restoredSince reports whether the shard has gone on from a backup after a time.
func (s level3) restoredSince(atMs int64) bool {
	if len(s.frame.Clock.OutagesAfter(atMs)) == 0 {
		return false
	}
	lost := s.frame.Clock.Restores(0)
	return len(lost) > 0 && lost[len(lost)-1].ToMs >= atMs
}
