package torrent

import "github.com/lanternhold/lanternhold/internal/core/codec"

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
		Peers: s.registry.ListedPeers, OpenWindows: int64(s.swarms.CountPending()),
		FinalizationLagMs: s.swarms.FinalizationLagMs(), OutboxItems: int64(s.outbox.Items()), Audits: s.watch.CountAudits(),
	}
	return gauges, nil
}

func (s *Shard) stats(*codec.Empty) (Stats, error) {
	gauges, err := s.gauges(nil)
	stats := Stats{
		Torrents: int64(s.swarms.Len()), Announces: s.swarms.Announces - s.parentsAnnounces, PeerRecords: int64(s.registry.Retired.Added()), OpenWindows: gauges.OpenWindows,
		FinalizedWindows: s.sealer.History.Finalized, WitnessedWindows: s.watch.WitnessedWindows(),
		FinalizationLagMs: gauges.FinalizationLagMs, OutboxItems: gauges.OutboxItems, Audits: gauges.Audits,
	}
	census := s.swarms.TakeCensus()
	stats.Seeders, stats.Leechers, stats.Hot = census.Seeders, census.Leechers, census.Hot
	stats.PeerRecords, stats.Sessions = stats.PeerRecords+census.PeerRecords, s.watch.CountSessions()
	return stats, err
}
