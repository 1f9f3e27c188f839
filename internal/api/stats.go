package api

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const hotTorrentsMax = 10

// Stats sums up all shards.
type Stats struct {
	Members           int    `json:"members" help:"Those that are not erased."`
	Registered        int    `json:"registered_torrents" help:"Those that are not deleted."`
	Suspects          int64  `json:"suspects"`
	Convicted         int64  `json:"convicted"`
	RecentConvictions int64  `json:"convictions_in_24h"`
	Verdicts          uint64 `json:"verdicts"`
	torrent.Stats
}

// GetStats reads the totals of the whole cluster.
var GetStats = operation("cluster.stats", "GET /v1/stats", ScopeReview, "Members, peers, windows, finalization lag and hot torrents.",
	func(c call, _ *None) (Stats, error) {
		sums, delay, err := c.ledgerStats(c.NowMs() - model.DayMs)
		if err := cmp.Or(err, delay.failure()); err != nil {
			return Stats{}, err
		}
		stats := Stats{Suspects: sums.Suspects, Convicted: sums.Convicted, RecentConvictions: sums.RecentConvictions, Verdicts: sums.Verdicts}
		stats.Members, stats.Registered = c.Directory.Size()
		stats.Stats, err = c.torrentStats()
		return stats, err
	})

func (s *Service) ledgerStats(sinceMs int64) (ledger.Stats, Delay, error) {
	shards, delay, err := callServing(s, s.Layout.MemberGroups(), ledger.ReadStats, &ledger.StatsRequest{SinceMs: sinceMs})
	return sumStats(shards, s.Directory.Policy().Revision), delay, err
}

func sumStats(shards []ledger.Stats, revision uint64) (sum ledger.Stats) {
	for _, shard := range shards {
		sum.Suspects += shard.Suspects
		sum.Convicted += shard.Convicted
		sum.RecentConvictions += shard.RecentConvictions
		sum.Verdicts += shard.Verdicts
		sum.Voiding = sum.Voiding || shard.Voiding || shard.PolicyRevision < revision
		sum.Tallies.Merge(shard.Tallies)
	}
	return sum
}

func (s *Service) torrentStats() (sum torrent.Stats, _ error) {
	shards, err := callEach(s, s.Layout.TorrentGroups(), torrent.ReadStats, &codec.Empty{})
	for _, shard := range shards {
		sum.Torrents += shard.Torrents
		sum.Seeders += shard.Seeders
		sum.Leechers += shard.Leechers
		sum.PeerRecords += shard.PeerRecords
		sum.Announces += shard.Announces
		sum.OpenWindows += shard.OpenWindows
		sum.FinalizedWindows += shard.FinalizedWindows
		sum.WitnessedWindows += shard.WitnessedWindows
		sum.FinalizationLagMs = max(sum.FinalizationLagMs, shard.FinalizationLagMs)
		sum.OutboxItems += shard.OutboxItems
		sum.Sessions += shard.Sessions
		sum.Audits += shard.Audits
		sum.Hot = append(sum.Hot, shard.Hot...)
	}
	slices.SortStableFunc(sum.Hot, func(a, b torrent.HotTorrent) int { return cmp.Compare(b.AnnouncesPerMin, a.AnnouncesPerMin) })
	sum.Hot = sum.Hot[:min(len(sum.Hot), hotTorrentsMax)]
	return sum, err
}
