package torrent

import (
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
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
	Peers []Peer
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

// Peer is a live peer. Its counters are those of its current run.
type Peer struct {
	Member     model.MemberID   `json:"member"`
	InfoHash   model.InfoHash   `json:"info_hash"`
	PeerID     model.PeerID     `json:"peer_id"`
	Addrs      []netip.AddrPort `json:"addrs"`
	Uploaded   int64            `json:"uploaded"`
	Downloaded int64            `json:"downloaded"`
	Left       int64            `json:"left"`
	LastAtMs   int64            `json:"last_at"`
	UserAgent  string           `json:"user_agent"`
}

// Code implements codec.Value, but for the user agent.
func (p *Peer) Code(c *codec.Coder) {
	p.Member.Code(c)
	p.InfoHash.Code(c)
	p.PeerID.Code(c)
	codec.SliceOf(c, &p.Addrs, codec.AddrPort)
	codec.Int(c, &p.Uploaded)
	codec.Int(c, &p.Downloaded)
	codec.Int(c, &p.Left)
	codec.Int(c, &p.LastAtMs)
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
	Hot []HotTorrent `json:"hot"`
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

// HotTorrent is a torrent and its recent announce rate.
type HotTorrent struct {
	InfoHash model.InfoHash `json:"info_hash"`
	model.Counts
	AnnouncesPerMin int64 `json:"announces_per_min"`
}

// Code implements codec.Value.
func (h *HotTorrent) Code(c *codec.Coder) {
	h.InfoHash.Code(c)
	h.Counts.Code(c)
	codec.Int(c, &h.AnnouncesPerMin)
}
