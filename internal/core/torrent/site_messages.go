package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/identity"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// The lists that the site's operations take and return.
type (
	// Hashes is Scrape's request.
	Hashes = codec.List[model.InfoHash, *model.InfoHash]
	// CountsList is Scrape's reply.
	CountsList = codec.List[model.Counts, *model.Counts]
	// Announces is ImportPeers' request.
	Announces = codec.List[model.Announce, *model.Announce]
	// RecordedRequest is Recorded's request.
	RecordedRequest = window.PageRequest
	// RecordedPage is Recorded's reply.
	RecordedPage = window.Page
)

// PeersPageMax bounds a PeersPage.
const PeersPageMax = 5000

// PeersRequest selects the peers of a torrent, of a member, or of both. A
// member's peers lie in every shard.
type PeersRequest struct {
	InfoHash *model.InfoHash
	Member   model.MemberID
	Offset   int
	Limit    int // zero is PeersPageMax
}

// Code implements codec.Value.
func (r *PeersRequest) Code(c *codec.Coder) {
	codec.Optional(c, &r.InfoHash)
	r.Member.Code(c)
	codec.Int(c, &r.Offset)
	codec.Int(c, &r.Limit)
}

// PeersPage is Peers' reply.
type PeersPage struct {
	Peers []identity.Peer
	More  bool
	// Counts is the selected torrent's, without witnesses.
	Counts model.Counts
	// SeededMs is its members' seeding time, as far as that has gone to the ledger.
	SeededMs int64
}

// Code implements codec.Value.
func (p *PeersPage) Code(c *codec.Coder) {
	codec.Slice(c, &p.Peers)
	codec.Bool(c, &p.More)
	p.Counts.Code(c)
	codec.Int(c, &p.SeededMs)
}

// Stats is ReadStats' reply.
type Stats struct {
	Torrents    int64 `json:"torrents"`
	Seeders     int64 `json:"seeders"`
	Leechers    int64 `json:"leechers"`
	PeerRecords int64 `json:"peer_records"`
	Announces   int64 `json:"announces"`
	// OpenWindows are not yet final, and FinalizedWindows ever were.
	OpenWindows      int64 `json:"open_windows"`
	FinalizedWindows int64 `json:"finalized_windows"`
	// WitnessedWindows counts the sealed windows that had a witness report.
	WitnessedWindows int64 `json:"witnessed_windows"`
	// FinalizationLagMs is how long the oldest window that could be final has waited.
	FinalizationLagMs int64 `json:"finalization_lag_ms"`
	// OutboxItems is the usage and findings that no member shard has confirmed.
	OutboxItems int64 `json:"outbox_items"`
	Sessions    int64 `json:"witness_stays"`
	Audits      int64 `json:"audits"`
	// Hot lists the busiest torrents, busiest first.
	Hot []swarms.HotTorrent `json:"hot"`
}

// Code implements codec.Value.
func (s *Stats) Code(c *codec.Coder) {
	for _, n := range []*int64{
		&s.Torrents, &s.Seeders, &s.Leechers, &s.PeerRecords, &s.Announces, &s.OpenWindows,
		&s.FinalizedWindows, &s.WitnessedWindows, &s.FinalizationLagMs, &s.OutboxItems, &s.Sessions, &s.Audits,
	} {
		codec.Int(c, n)
	}
	codec.Slice(c, &s.Hot)
}
