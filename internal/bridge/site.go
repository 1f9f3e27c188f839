package bridge

import (
	"context"
	"net/http"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Site is one family of sites, as its tables show it. One that calls its tracker is also a Caller.
type Site interface {
	// Review says what of the site the tracker cannot follow. It fails for one that cannot be bridged at all.
	Review(ctx context.Context) (Review, error)
	// Members and Torrents read all rows, or the one with an id that is not zero. Of
	// torrents with one info hash, the one that is to be served comes first.
	Members(ctx context.Context, id uint64) ([]Member, error)
	Torrents(ctx context.Context, id uint64) ([]Torrent, error)
	// NewestTorrents reads the rows whose ids are among the last count.
	NewestTorrents(ctx context.Context, count int) ([]Torrent, error)
	Tokens(ctx context.Context) ([]Token, error)
	Settings(ctx context.Context) (Settings, error)
	// LivePeers yields the peers whose counters the old tracker last knew.
	LivePeers(ctx context.Context, yield func(*LivePeer) error) error
	// AddressSources lists where the site may keep its members' own addresses, the most lasting last.
	AddressSources() []AddressSource
	// Totals names the table with the columns uploaded and downloaded, and its key.
	Totals() (table, key string)
	// Accounts names the table that gives members their ids.
	Accounts() string
	Uploads() Uploads

	// LearnZone comes at the move, before anything is written.
	LearnZone(ctx context.Context) error
	// Work is the site's own job for the holder of the lease. It may last until ctx ends.
	Work(ctx context.Context)

	// Written names the tables that the exporter writes.
	Written() []string
	// Lock takes the locks that the writing of a page will need.
	Lock(Locks)
	// Shown returns queries of the active peers (torrent, member_id, peer) and of the torrents that count any (torrent).
	Shown() (peers, torrents string)
	// EndedSince returns the table of peers and a condition that joins it to x.torrent, x.member_id and x.peer.
	// It holds if a tracker has ended that peer, and its last announce was not before the Unix second x.at. It is empty if no row stays.
	EndedSince() string
	// Snatched returns a query that has a row if the site knows of a member's snatch of a torrent.
	Snatched(member, torrent uint64) string
	// Parents returns a condition on x.member_id and x.torrent, which holds if the site has the rows that a transfer needs.
	// Its subqueries are scalar, since the optimizer may turn others into joins that scan.
	Parents() string
	// WritePeers stages its rows in lanternhold_peers, with at least the columns torrent, member_id, peer, live and at.
	WritePeers(tx *Tx, peers []PeerChange)
	WriteCounts(tx *Tx, swarms []SwarmChange)
	WriteTransfers(tx *Tx, transfers []Transfer)
}

// Caller is a Site that tells its tracker of changes over HTTP.
type Caller interface {
	// CallsAdvice says, in a sentence, which of the site's settings make it call its tracker.
	CallsAdvice() string
	// Admit checks a request's secret, and returns the Resource that it names and whether it is a Report.
	Admit(r *http.Request) (_ Call, admitted bool)
	// Answer serves one call of the site.
	Answer(ctx context.Context, call *Call) (Reply, error)
}

// Member is an account with its group's rules applied, as a line of an import spells it.
type Member struct {
	ID      uint64 `json:"id"`
	Passkey string `json:"passkey"`
	Name    string `json:"name,omitempty"`
	MemberRules
	// FreeByRow is set if a row of another table makes its downloads free.
	FreeByRow bool `json:"-"`
}

// MemberRules is what the tracker lists of a member.
type MemberRules struct {
	Disabled    bool `json:"disabled"`
	CanLeech    bool `json:"can_leech"`
	HideAddress bool `json:"hide_address"`
	// DownloadSlots is UnlimitedSlots, or how many torrents it may leech at once.
	DownloadSlots int `json:"download_slots"`
	Percentages
}

// UnlimitedSlots is a member's DownloadSlots when there is no limit.
const UnlimitedSlots = -1

// Percentages are multipliers.
type Percentages struct {
	UpPercent   int `json:"up_percent"`
	DownPercent int `json:"down_percent"`
}

// Plain counts every byte once.
var Plain = Percentages{100, 100}

// Torrent is a torrent of the site, as a line of an import spells it.
type Torrent struct {
	InfoHash model.InfoHash `json:"info_hash"`
	TorrentRules
	Size     int64 `json:"size"`
	Snatches int64 `json:"snatches,omitempty"`
	// File is the path of its torrent file inside Bridge.Torrents.
	File string `json:"-"`
	// FreeByRow is as a Member's.
	FreeByRow bool `json:"-"`
	// disowned is set if the tracker has an owner for it, and the site none.
	disowned bool
}

// TorrentRules is what the tracker lists of a torrent.
type TorrentRules struct {
	SiteID    uint64 `json:"site_id"`
	Name      string `json:"name,omitempty"`
	Status    string `json:"status"`
	Freeleech bool   `json:"freeleech"`
	Neutral   bool   `json:"neutral"`
	Owner     uint64 `json:"owner,omitempty"`
	Percentages
}

// Approved is the Status of a torrent that is served.
const Approved = "approved"

// Token makes one torrent's download free for one member.
type Token struct {
	Member       uint64         `json:"member"`
	InfoHash     model.InfoHash `json:"info_hash"`
	EndsAtSnatch bool           `json:"ends_at_snatch"`
	ExpiresAtMs  int64          `json:"expires_at,omitempty"`
	Remove       bool           `json:"remove,omitempty"`
	// BoughtAtMs is by the tracker's clock, and no later than the truth. The tracker does not list it.
	BoughtAtMs int64 `json:"bought_at,omitempty"`
}

// Settings is the rules of the whole site that it keeps in its tables.
type Settings struct {
	Clients       []string `json:"clients"`
	DeniedClients []string `json:"denied_clients"`
	Multipliers   string   `json:"multipliers"`
	// SitePrices is nil if the tables have none. Staff then set them at the tracker.
	*SitePrices
}

// SitePrices are the sitewide multipliers.
type SitePrices struct {
	Percentages
	OwnerUpPercent int `json:"owner_up_percent"`
}

// LivePeer is a peer with its client's counters, as a line of an import spells it.
type LivePeer struct {
	Member     uint64         `json:"member"`
	InfoHash   model.InfoHash `json:"info_hash"`
	PeerID     model.PeerID   `json:"peer_id"`
	IP         netip.Addr     `json:"ip"`
	Port       uint16         `json:"port"`
	Uploaded   int64          `json:"uploaded"`
	Downloaded int64          `json:"downloaded"`
	Left       int64          `json:"left"`
	// Event is Inactive or empty.
	Event string `json:"event,omitempty"`
	// TwoFamilies is set if the old tracker lists it with an address of the other family too, which its client may only have named.
	TwoFamilies bool `json:"-"`
}

// Inactive is the Event of a peer that has lapsed or stopped. It is a base, and is not listed.
const Inactive = "stopped"

// PeerChange is a row of GET /v1/peer-changes. A list of peers has its first fields too.
type PeerChange struct {
	Member     uint64           `json:"member"`
	PeerID     model.PeerID     `json:"peer_id"`
	Addrs      []netip.AddrPort `json:"addrs"`
	Uploaded   int64            `json:"uploaded"`
	Downloaded int64            `json:"downloaded"`
	Left       int64            `json:"left"`
	LastAtMs   int64            `json:"last_at"`

	SiteID        uint64 `json:"site_id"`
	UserAgent     string `json:"user_agent"`
	StartedAtMs   int64  `json:"started_at"`
	Announces     int    `json:"announces"`
	Active        bool   `json:"active"`
	MemberActive  bool   `json:"member_active"`
	MemberSeeding bool   `json:"member_seeding"`
	Refused       bool   `json:"refused"`

	InfoHash   model.InfoHash `json:"info_hash"`
	FromBackup bool           `json:"from_backup"`
}

// Addr returns the peer's IPv4 endpoint if it has one, and none if it is hidden.
func (p *PeerChange) Addr() (addr netip.AddrPort) {
	if len(p.Addrs) > 0 {
		addr = p.Addrs[0]
	}
	return addr
}

// SwarmChange is a torrent's present counts.
type SwarmChange struct {
	SiteID   uint64         `json:"site_id"`
	InfoHash model.InfoHash `json:"info_hash"`
	model.Counts
}

// Transfer is what one member has moved on one torrent since the last page.
type Transfer struct {
	Member     uint64 `json:"member"`
	SiteID     uint64 `json:"site_id"`
	AtMs       int64  `json:"at"`
	Snatched   bool   `json:"snatched"`
	TokenSpent bool   `json:"token_spent"`
	Amounts
	SeededMs int64 `json:"seeded_ms"`
	// Credited is the upload that has been paid, without its multipliers.
	Credited int64 `json:"credited"`
	// JudgedHeld is the change in the bytes that verdicts left held.
	JudgedHeld   int64          `json:"doubted"`
	MemberTotals Totals         `json:"member_totals"`
	InfoHash     model.InfoHash `json:"info_hash"`
	// PairTotals is absent from a transfer that was made below feature level 4.
	PairTotals *PairTotals `json:"pair_totals,omitempty"`

	// The rest is the bridge's own. MissedSnatches come on top of the one that Snatched tells of.
	MissedSnatches int64 `json:"missed_snatches,omitempty"`
	// SeedRepeated is set if it had seeding time, all of which the site has already.
	SeedRepeated bool `json:"seed_repeated,omitempty"`
	// SnatchesMax, unless it is zero, is a count of the torrent's snatches above which this one does not raise it.
	SnatchesMax int64 `json:"snatches_max,omitempty"`
	// OrphanedUntil is the value of the mark settledPasses from which a missing row of the site's is taken to be gone for good.
	OrphanedUntil int64 `json:"orphaned_until,omitempty"`
	// Refused names a transfer that waits in lanternhold_refused.
	Refused string `json:"refused,omitempty"`
	// afterGap is set while the site may lack all that a pair has had. onlyTotals is set on one that has nothing but PairTotals.
	afterGap, onlyTotals bool
}

// Amounts are upload and download, as announced and as the site is to count them.
type Amounts struct {
	Claimed    int64 `json:"claimed"`
	Downloaded int64 `json:"downloaded"`
	Awarded    int64 `json:"awarded"`
	Charged    int64 `json:"charged"`
}

// PairTotals are a member's running totals on one torrent, which were zero at SinceMs.
type PairTotals struct {
	Totals
	SinceMs    int64 `json:"since"`
	Snatches   int64 `json:"snatches"`
	JudgedHeld int64 `json:"doubted"`
	Credited   int64 `json:"credited"`
}

// Totals are a member's running totals.
type Totals struct {
	Amounts
	SeededMs int64 `json:"seeded_ms"`
}
