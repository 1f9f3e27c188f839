package frontend

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// overloadLookEvery is well within the time from a window's end until it is due.
const overloadLookEvery = time.Second

// overload follows this node's refusals of one shard's announces. A shard cannot see those, and would
// take the downloads that they hide for their uploaders' lies.
type overload struct {
	refused atomic.Bool  // since the last look
	spell   model.Period // the latest run of refusals
	// noting is set while a note is on its way to the shard. The last one that arrived ended at notedMs.
	noting  atomic.Bool
	notedMs atomic.Int64
}

// look returns the spell, and whether the shard has yet to be told. Refusals that are less than longMs apart are one
// spell. A shorter one hides no download, since its clients come back before their window is due.
func (o *overload) look(refused bool, nowMs, longMs int64) (_ model.Period, due bool) {
	isDue := func() bool { return o.spell.LengthMs() >= longMs && o.notedMs.Load() < o.spell.ToMs }
	if refused {
		if nowMs-o.spell.ToMs >= longMs && !isDue() {
			o.spell.FromMs = nowMs - overloadLookEvery.Milliseconds()
		}
		o.spell.ToMs = nowMs
	}
	return o.spell, isDue()
}

// noteRefusal is for an announce that was told to try again. A member must not be able to bring
// about an overload by itself, so its own flood does not count, and nor does a request that the directory refuses.
func (r *request) noteRefusal() {
	s := r.server
	o := &s.overloads[s.layout.TorrentGroup(r.announce.InfoHash).Index()]
	if !o.refused.Load() && r.known() && !s.gate.Floods(r.announce.Member) {
		o.refused.Store(true)
	}
}

func (s *Server) reportOverloads(ctx context.Context) {
	for sleep.For(ctx, overloadLookEvery) {
		policy, nowMs, ports := s.directory.Policy(), s.nowMs(), s.portStatus()
		if !policy.Follows(model.NotedOverloads) {
			continue
		}
		// A node that is not ready is out of service, so its clients go to the others.
		inService, turnsAway := s.cluster.Ready(), ports.Throttled || ports.Backlogged
		for _, shard := range s.layout.TorrentGroups() {
			o := &s.overloads[shard.Index()]
			refused := (o.refused.Swap(false) || turnsAway) && inService
			if spell, due := o.look(refused, nowMs, max(policy.GraceMs(), torrent.OutageGapMs)); due && o.noting.CompareAndSwap(false, true) {
				s.cluster.Submit(shard, torrent.NoteOverload.Encode(&spell), func(_ []byte, err error) {
					if err == nil {
						o.notedMs.Store(spell.ToMs)
					}
					o.noting.Store(false)
				})
			}
		}
	}
}
