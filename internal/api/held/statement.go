package held

import (
	"github.com/lanternhold/lanternhold/internal/core/holdreason"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Row is what a member has held on one torrent for one reason.
type Row struct {
	InfoHash model.InfoHash  `json:"info_hash,omitzero" help:"Absent for bytes from before feature level 4 whose torrent was not kept."`
	SiteID   uint64          `json:"site_id,omitempty"`
	Name     string          `json:"name,omitempty"`
	Deleted  bool            `json:"deleted,omitempty"`
	Held     int64           `json:"held" help:"Rounded down to whole MiB."`
	Code     holdreason.Code `json:"code" help:"downloads_awaited, more_than_downloaded, swarm_mismatch, proof_awaited, downloads_not_counted, own_transfer, impossible_speed, tracker_outage, credit_stopped or not_backed. A code keeps its meaning, and later releases may add others."`
	Reason   string          `json:"reason" help:"The code as a sentence for the member."`
	Release  string          `json:"release" help:"What would release the bytes, likewise."`
}

// HasTorrent reports whether the torrent is known.
func (r Row) HasTorrent() bool { return r.InfoHash != model.InfoHash{} }

// Statement is a page of a member's held upload. All of it may be shown to that member.
type Statement struct {
	Member        model.MemberID `json:"member"`
	AsOfMs        int64          `json:"as_of" help:"The end of the last window that it covers. It is the same for all members."`
	Held          int64          `json:"held" help:"The sum of the rows on all pages."`
	CreditStopped bool           `json:"credit_stopped" help:"Whether the member earns no credit now."`
	ExpiresInMs   int64          `json:"held_expiry_ms,omitempty" help:"How long bytes stay held before they are forfeited, if the site has set that."`
	Count         int            `json:"count" help:"How many rows there are on all pages."`
	Next          int            `json:"next,omitempty" help:"The after of the next page, if there is one."`
	Rows          []Row          `json:"torrents" help:"Up to 200, the largest first. A torrent has a row for each reason. Claims under 2 MiB are left out."`
}

// Statement returns the page after so many rows.
func (c *Cluster) Statement(member model.MemberID, after uint32) (Statement, error) {
	if _, err := c.Directory.Member(member); err != nil {
		return Statement{}, err
	}
	page, err := ledger.ReadStatement.Call(c.Caller, c.Layout.MemberGroup(member), &ledger.StatementRequest{Member: member, NowMs: c.NowMs, After: after})
	t := Statement{
		Member: member, AsOfMs: page.AsOfMs, Held: page.Bytes, CreditStopped: page.CreditStopped, Count: page.Count,
		ExpiresInMs: c.Directory.Policy().HeldExpiryMs,
	}
	if next := int(after) + len(page.Rows); next < page.Count {
		t.Next = next
	}
	for _, held := range page.Rows {
		torrent, _, _ := c.Directory.Torrent(held.InfoHash) // bytes without a torrent have none of its fields
		row := Row{
			InfoHash: held.InfoHash, SiteID: torrent.SiteID, Name: c.Directory.TorrentName(held.InfoHash), Deleted: torrent.Deleted,
			Held: held.Bytes, Code: held.Reason, Reason: held.Reason.Reason(), Release: held.Reason.Release(),
		}
		if row.Deleted && row.Code != holdreason.CreditStopped {
			row.Release = "The torrent has been removed. " + holdreason.OnlyStaff
		}
		t.Rows = append(t.Rows, row)
	}
	return t, err
}
