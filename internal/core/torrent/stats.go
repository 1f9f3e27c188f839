package torrent

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

const (
	hotTorrentsMax = 10
	minuteMs       = 60 * 1000
)

// rate counts a swarm's announces in this minute and in the one before.
type rate struct {
	minute            int64
	current, previous uint32
}

func (r *rate) Code(c *codec.Coder) {
	codec.Int(c, &r.minute)
	codec.Uint(c, &r.current)
	codec.Uint(c, &r.previous)
}

func (r rate) at(nowMs int64) rate {
	switch minute := nowMs / minuteMs; minute {
	case r.minute:
		return r
	case r.minute + 1:
		return rate{minute: minute, previous: r.current}
	default:
		return rate{minute: minute}
	}
}

func (r *rate) count(nowMs int64) {
	*r = r.at(nowMs)
	r.current++
}

// perMinute estimates the announces of the last sixty seconds.
func (r rate) perMinute(nowMs int64) int64 {
	r = r.at(nowMs)
	return int64(r.current) + int64(r.previous)*(minuteMs-nowMs%minuteMs)/minuteMs
}

// Gauges is ReadGauges' reply.
type Gauges struct {
	Peers, OpenWindows, FinalizationLagMs, OutboxItems, Audits int64
}

// Code implements codec.Value.
func (g *Gauges) Code(c *codec.Coder) {
	for _, n := range []*int64{&g.Peers, &g.OpenWindows, &g.FinalizationLagMs, &g.OutboxItems, &g.Audits} {
		codec.Int(c, n)
	}
}

func (s *Shard) gauges(*codec.Empty) (Gauges, error) {
	gauges := Gauges{
		Peers: s.listedPeers, OpenWindows: int64(s.sweepQueue.pending()),
		FinalizationLagMs: s.finalizationLagMs(), OutboxItems: int64(s.outbox.Items()),
	}
	for _, sw := range s.watched {
		for assignment := range sw.buffer.Assignments() {
			if assignment.ToMs > s.clock.NowMs { // one that is over can wait for hours for its member's announce
				gauges.Audits++
			}
		}
	}
	return gauges, nil
}

func (s *Shard) stats(*codec.Empty) (Stats, error) {
	gauges, err := s.gauges(nil)
	stats := Stats{
		Torrents: int64(s.sweepQueue.len()), Announces: s.announces - s.parentsAnnounces, PeerRecords: int64(s.retired.Added()), OpenWindows: gauges.OpenWindows,
		FinalizedWindows: s.history.Finalized, WitnessedWindows: s.traffic.witnessedWindows,
		FinalizationLagMs: gauges.FinalizationLagMs, OutboxItems: gauges.OutboxItems, Audits: gauges.Audits,
	}
	for n, r := range s.sweepQueue.all() {
		if !r.unpacked && !r.mayBeHot(stats.Hot, s.clock.NowMs) {
			stats.Seeders += int64(r.listed - r.leechers - r.partialSeeds)
			stats.Leechers += int64(r.leechers + r.partialSeeds)
			stats.PeerRecords += int64(r.records)
			continue
		}
		s.settle(0)
		sw := s.swarmAt(n)
		counts := sw.counts()
		stats.Seeders += counts.Seeders
		stats.Leechers += counts.Leechers
		stats.PeerRecords += int64(len(sw.peers))
		perMin := sw.rate.perMinute(s.clock.NowMs)
		position, _ := slices.BinarySearchFunc(stats.Hot, perMin, func(h HotTorrent, perMin int64) int {
			return cmp.Or(cmp.Compare(perMin, h.AnnouncesPerMin), -1)
		})
		if perMin > 0 && position < hotTorrentsMax {
			stats.Hot = slices.Insert(stats.Hot, position, HotTorrent{InfoHash: sw.hash, Counts: counts, AnnouncesPerMin: perMin})
			stats.Hot = stats.Hot[:min(len(stats.Hot), hotTorrentsMax)]
		}
	}
	for _, sw := range s.watched {
		for range sw.buffer.OpenSessions() {
			stats.Sessions++
		}
	}
	return stats, err
}

// mayBeHot reports whether a packed swarm may have a place among the hottest so far.
func (r *row) mayBeHot(hot []HotTorrent, nowMs int64) bool {
	if r.announces == 0 || uint16(nowMs/minuteMs)-r.minute > 1 {
		return false
	}
	return len(hot) < hotTorrentsMax || r.announces == math.MaxUint8 || int64(r.announces) > hot[len(hot)-1].AnnouncesPerMin
}

func (s *Shard) finalizationLagMs() (lagMs int64) {
	oldestPackedMs := int64(math.MaxInt64) // no later packed swarm lags more
	for _, stage := range []stage{stageOpen, stageSealed} {
		s.sweepQueue.at(stage).visit(window.DueThroughMs(&s.clock, &s.policy), func(entry *scheduled) bool {
			if !s.sweepQueue.row(entry.row).unpacked {
				if entry.pendingAtMs >= oldestPackedMs {
					return true
				}
				oldestPackedMs = entry.pendingAtMs
			}
			lagMs = max(lagMs, s.swarmAt(entry.row).buffer.LagMs(&s.clock, &s.policy))
			return true
		})
	}
	return lagMs
}
