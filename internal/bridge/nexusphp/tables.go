package nexusphp

import (
	"context"
	"database/sql"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/bridge"
)

// vipClass alone is charged no download. It and the classes above it have no hit-and-runs and no limit of slots.
const vipClass = 10

// Members implements bridge.Site. The site refuses one without the right to download even as a seeder.
func (s *Site) Members(ctx context.Context, id uint64) (members []bridge.Member, _ error) {
	set, err := readSettings(ctx, s.DB)
	if err != nil {
		return nil, err
	}
	holders := map[string]bool{}
	err = bridge.Each(ctx, s.DB, `SELECT id, passkey, username, enabled = 'no' OR parked = 'yes' OR downloadpos = 'no', class, uploaded, downloaded
		FROM users WHERE ? = 0 OR id = ? ORDER BY id`, func(rows *sql.Rows) error {
		m := bridge.Member{MemberRules: bridge.MemberRules{CanLeech: true, DownloadSlots: bridge.UnlimitedSlots, Percentages: bridge.Plain}}
		var class int
		var uploaded, downloaded float64
		if err := rows.Scan(&m.ID, &m.Passkey, &m.Name, &m.Disabled, &class, &uploaded, &downloaded); err != nil {
			return err
		}
		if class == vipClass {
			m.DownPercent = 0
		}
		if class < vipClass && set.on(slotsByRatio) {
			m.DownloadSlots = slotsFor(uploaded, downloaded)
		}
		if holders[m.Passkey] { // the column is not unique, and the site takes the first row
			m.Passkey = ""
		}
		members, holders[m.Passkey] = append(members, m), true
		return nil
	}, id, id)
	return members, err
}

func slotsFor(uploaded, downloaded float64) int {
	const exemptBytes = 10 << 30
	for i, ratioBelow := range [...]float64{0.5, 0.65, 0.8, 0.95} {
		if downloaded > exemptBytes && uploaded/downloaded < ratioBelow {
			return i + 1
		}
	}
	return bridge.UnlimitedSlots
}

// Torrents implements bridge.Site.
func (s *Site) Torrents(ctx context.Context, id uint64) ([]bridge.Torrent, error) {
	return s.torrentsWhere(ctx, "(? = 0 OR id = ?)", id, id)
}

// NewestTorrents implements bridge.Site.
func (s *Site) NewestTorrents(ctx context.Context, count int) ([]bridge.Torrent, error) {
	return s.torrentsWhere(ctx, "LENGTH(info_hash) = 20 AND id > (SELECT CAST(MAX(id) AS SIGNED) - ? FROM torrents)", count)
}

// The values of the column approval_status, besides that of a torrent which nobody has looked at.
const approvalGiven, approvalDenied = 1, 2

// torrentsWhere does not serve a torrent that has got a price since the move, which would give it away.
func (s *Site) torrentsWhere(ctx context.Context, condition string, args ...any) (torrents []bridge.Torrent, _ error) {
	set, err := readSettings(ctx, s.DB)
	if err != nil {
		return nil, err
	}
	err = bridge.Each(ctx, s.DB, `SELECT id, info_hash, name, size, times_completed, owner, sp_state, banned = 'yes', approval_status, price > 0
		FROM torrents WHERE info_hash IS NOT NULL AND `+condition+" ORDER BY id", func(rows *sql.Rows) error {
		var t bridge.Torrent
		var state, approval int
		var banned, priced bool
		if err := rows.Scan(&t.SiteID, bridge.Binary(t.InfoHash[:]), &t.Name, &t.Size, &t.Snatches, &t.Owner, &state, &banned, &approval, &priced); err != nil {
			return err
		}
		t.File, t.Percentages, t.Status = fmt.Sprint(t.SiteID, ".torrent"), pricesOf(state), bridge.Approved
		switch hidden := approval != approvalGiven && set[showUnapproved] == "no"; {
		case banned, hidden && approval == approvalDenied:
			t.Status = "rejected"
		case hidden, priced && set.on(paidTorrents):
			t.Status = "pending"
		}
		torrents = append(torrents, t)
		return nil
	}, args...)
	return torrents, err
}

// Tokens implements bridge.Site. The site has none.
func (*Site) Tokens(context.Context) ([]bridge.Token, error) { return nil, nil }

// LivePeers implements bridge.Site.
func (s *Site) LivePeers(ctx context.Context, yield func(*bridge.LivePeer) error) error {
	query := fmt.Sprintf("SELECT p.userid, t.info_hash, p.peer_id, p.ip, p.port, %s, %s, %s, (p.ipv4 <> '' AND p.ipv6 <> '') IS TRUE "+
		"FROM peers p STRAIGHT_JOIN torrents t FORCE INDEX (PRIMARY) ON t.id = p.torrent",
		bridge.Sum("p.uploaded", "0"), bridge.Sum("p.downloaded", "0"), bridge.Sum("p.to_go", "0"))
	return bridge.Each(ctx, s.DB, query, func(rows *sql.Rows) error {
		var p bridge.LivePeer
		var ip string
		if err := rows.Scan(&p.Member, bridge.Binary(p.InfoHash[:]), bridge.Binary(p.PeerID[:]), &ip, &p.Port, &p.Uploaded, &p.Downloaded, &p.Left, &p.TwoFamilies); err != nil {
			return err
		}
		p.IP = bridge.ParseAddr(ip)
		return yield(&p)
	})
}

// AddressSources implements bridge.Site. iplog is no source, since announces fill it too.
func (*Site) AddressSources() []bridge.AddressSource {
	return []bridge.AddressSource{{Table: "login_logs", Member: "uid", Address: "ip", Order: "id", Parse: bridge.ParseAddr}}
}

// Totals implements bridge.Site.
func (*Site) Totals() (table, key string) { return "users", "id" }

// Written implements bridge.Site.
func (*Site) Written() []string {
	return []string{"users", "torrents", "peers", "snatched", "hit_and_runs"}
}

// Accounts implements bridge.Site.
func (*Site) Accounts() string { return "users" }

// Uploads implements bridge.Site.
func (s *Site) Uploads() bridge.Uploads {
	now := s.API.Now()
	return bridge.Uploads{Exists: "TRUE", Added: "added", AddedSec: fmt.Sprintf("%d + TIMESTAMPDIFF(SECOND, '%s', t.added)", now.Unix(), s.wall(now.UnixMilli()))}
}

// Shown implements bridge.Site.
func (*Site) Shown() (peers, torrents string) {
	return "SELECT torrent, userid AS member_id, peer_id AS peer FROM peers UNION ALL SELECT * FROM lanternhold_surplus",
		"SELECT id AS torrent FROM torrents WHERE seeders <> 0 OR leechers <> 0"
}

// EndedSince implements bridge.Site. A peer's end deletes its row.
func (*Site) EndedSince() string { return "" }

// Snatched implements bridge.Site.
func (*Site) Snatched(member, torrent uint64) string {
	return fmt.Sprintf("SELECT 1 FROM snatched WHERE torrentid = %d AND userid = %d AND finished = 'yes'", torrent, member)
}

// Parents implements bridge.Site.
func (*Site) Parents() string { return bridge.HasUserAndTorrent }
