// Package gazelle is the bridge's part for a Gazelle site, in place of Ocelot. It follows
// the tables and calls of OPSnet's Gazelle.
package gazelle

import (
	"context"
	"database/sql"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/bridge"
)

// Site implements bridge.Site.
type Site struct {
	*bridge.Bridge
	// SiteKey and ReportKey are the site's TRACKER_SECRET and TRACKER_REPORTKEY.
	SiteKey, ReportKey string
	// URL is where the site's pages are, or nil.
	URL *url.URL
}

// Members implements bridge.Site. The enums are compared as text, since a number would select by position.
func (s *Site) Members(ctx context.Context, id uint64) ([]bridge.Member, error) {
	protected, err := s.protected(ctx)
	if err != nil {
		return nil, err
	}
	return bridge.All(ctx, s.DB, `SELECT ID, COALESCE(torrent_pass, ''), Username, Enabled <> '1', can_leech <> 0, Visible = '0' OR `+protected+`
		FROM users_main WHERE ? = 0 OR ID = ?`, func(m *bridge.Member) []any {
		m.DownloadSlots, m.Percentages = bridge.UnlimitedSlots, bridge.Plain
		return []any{&m.ID, &m.Passkey, &m.Name, &m.Disabled, &m.CanLeech, &m.HideAddress}
	}, id, id)
}

// protected returns the condition on a member whose addresses the site does not record. Ocelot hides those as if it were invisible.
func (s *Site) protected(ctx context.Context) (string, error) {
	ip, err := s.ColumnOrEmpty(ctx, "users_main", "IP")
	return ip + " = '127.0.0.1'", err
}

// Torrents implements bridge.Site.
func (s *Site) Torrents(ctx context.Context, id uint64) ([]bridge.Torrent, error) {
	return s.torrentsWhere(ctx, "? = 0 OR ID = ?", id, id)
}

// NewestTorrents implements bridge.Site.
func (s *Site) NewestTorrents(ctx context.Context, count int) ([]bridge.Torrent, error) {
	return s.torrentsWhere(ctx, "ID > (SELECT CAST(MAX(ID) AS SIGNED) - ? FROM torrents)", count)
}

func (s *Site) torrentsWhere(ctx context.Context, condition string, args ...any) ([]bridge.Torrent, error) {
	name, err := s.ColumnOrEmpty(ctx, "torrents", "FilePath")
	if err != nil {
		return nil, err
	}
	torrents, err := bridge.All(ctx, s.DB, `SELECT ID, info_hash, Size, FreeTorrent = '1', FreeTorrent = '2', COALESCE(Snatched, 0), `+name+`
		FROM torrents LEFT JOIN (SELECT TorrentID, Snatched FROM torrents_leech_stats FORCE INDEX (PRIMARY)) stats ON TorrentID = ID
		WHERE `+condition+` ORDER BY ID`,
		func(t *bridge.Torrent) []any {
			t.Status, t.Percentages = bridge.Approved, bridge.Plain
			return []any{&t.SiteID, bridge.Binary(t.InfoHash[:]), &t.Size, &t.Freeleech, &t.Neutral, &t.Snatches, &t.Name}
		}, args...)
	for i := range torrents {
		torrents[i].File = FileOf(torrents[i].SiteID)
	}
	return torrents, err
}

// FileOf returns where the site keeps a torrent's file: under the last four digits of its id, reversed.
func FileOf(id uint64) string {
	digits := fmt.Appendf(nil, "%04d", id)
	slices.Reverse(digits)
	return fmt.Sprintf("%s/%s/%d.torrent", digits[:2], digits[2:4], id)
}

// Tokens implements bridge.Site. One without a date is taken for older than any that was spent.
func (s *Site) Tokens(ctx context.Context) ([]bridge.Token, error) {
	bought := "f.Time"
	if dated, err := s.HasColumn(ctx, "users_freeleeches", "Time"); err != nil {
		return nil, err
	} else if !dated {
		bought = "NULL"
	}
	return bridge.All(ctx, s.DB, `SELECT f.UserID, t.info_hash, `+s.AsTrackerMs(bought)+` FROM users_freeleeches f
		STRAIGHT_JOIN torrents t FORCE INDEX (PRIMARY) ON t.ID = f.TorrentID
		STRAIGHT_JOIN users_main u FORCE INDEX (PRIMARY) ON u.ID = f.UserID WHERE NOT f.Expired AND u.Enabled = '1'`, func(token *bridge.Token) []any {
		token.EndsAtSnatch = true
		return []any{&token.Member, bridge.Binary(token.InfoHash[:]), &token.BoughtAtMs}
	})
}

// Spent implements bridge.SpentTokens.
func (s *Site) Spent(ctx context.Context, members []uint64) ([]bridge.Token, error) {
	ids := make([]any, len(members))
	for i, id := range members {
		ids[i] = id
	}
	return bridge.All(ctx, s.DB, `SELECT f.UserID, t.info_hash FROM users_freeleeches f STRAIGHT_JOIN torrents t FORCE INDEX (PRIMARY) ON t.ID = f.TorrentID
		WHERE f.Expired AND f.UserID IN (?`+strings.Repeat(",?", len(ids)-1)+")",
		func(token *bridge.Token) []any { return []any{&token.Member, bridge.Binary(token.InfoHash[:])} }, ids...)
}

// Settings implements bridge.Site.
func (s *Site) Settings(ctx context.Context) (bridge.Settings, error) {
	rows, err := s.whitelist(ctx)
	return bridge.Settings{Clients: allowedBy(rows), DeniedClients: []string{}, Multipliers: "product"}, err
}

func (s *Site) whitelist(ctx context.Context) ([]string, error) {
	return bridge.Strings(ctx, s.DB, "SELECT peer_id FROM xbt_client_whitelist WHERE peer_id IS NOT NULL ORDER BY peer_id")
}

// allowedBy returns the tracker's list for the site's. In Ocelot an empty prefix matches every client.
func allowedBy(whitelist []string) []string {
	if slices.Contains(whitelist, "") {
		return []string{}
	}
	return whitelist
}

// LivePeers implements bridge.Site. No table holds a port, so each peer is listed once it has announced again.
// Ocelot writes an idle peer's row without its client or counters, so one that has been made anew is no base.
func (s *Site) LivePeers(ctx context.Context, yield func(*bridge.LivePeer) error) error {
	return bridge.Each(ctx, s.DB, `SELECT uid, info_hash, peer_id, ip, GREATEST(uploaded, 0), GREATEST(downloaded, 0), GREATEST(remaining, 0)
		FROM xbt_files_users STRAIGHT_JOIN (SELECT ID, info_hash FROM torrents FORCE INDEX (PRIMARY)) t ON t.ID = fid
		WHERE active AND (useragent <> '' OR ip <> '' OR uploaded <> 0 OR downloaded <> 0 OR remaining <> 0)`, func(rows *sql.Rows) error {
		var p bridge.LivePeer
		var ip string
		if err := rows.Scan(&p.Member, bridge.Binary(p.InfoHash[:]), bridge.Binary(p.PeerID[:]), &ip, &p.Uploaded, &p.Downloaded, &p.Left); err != nil {
			return err
		}
		p.IP, _ = netip.ParseAddr(ip) // it is empty for a hidden member
		return yield(&p)
	})
}

// Totals implements bridge.Site.
func (*Site) Totals() (table, key string) { return "users_leech_stats", "UserID" }

// LearnZone implements bridge.Site. The database stamps the site's rows.
func (*Site) LearnZone(context.Context) error { return nil }

// Written implements bridge.Site.
func (*Site) Written() []string {
	return []string{"users_leech_stats", "torrents_leech_stats", "xbt_files_users", "xbt_snatched", "users_freeleeches"}
}

// Accounts implements bridge.Site.
func (*Site) Accounts() string { return "users_main" }

// Uploads implements bridge.Site.
func (s *Site) Uploads() bridge.Uploads {
	return bridge.Uploads{Exists: "TRUE", Added: "created", AddedSec: s.AsTrackerMs("t.created") + " DIV 1000"}
}

// Lock implements bridge.Site.
func (*Site) Lock(locks bridge.Locks) {
	lock := func(table, on string) {
		locks.Write(table, "r", " STRAIGHT_JOIN "+table+" r FORCE INDEX (PRIMARY) ON "+on)
	}
	if locks.ForCredit {
		lock("users_leech_stats", "r.UserID = x.member_id")
	}
	lock("torrents_leech_stats", "r.TorrentID = x.torrent")
	if locks.ForCredit {
		lock("users_freeleeches", "r.UserID = x.member_id AND r.TorrentID = x.torrent")
	} else {
		lock("xbt_files_users", "r.fid = x.torrent AND r.uid = x.member_id AND r.peer_id = x.peer")
	}
}

// Shown implements bridge.Site.
func (*Site) Shown() (peers, torrents string) {
	return "SELECT fid AS torrent, uid AS member_id, peer_id AS peer FROM xbt_files_users WHERE active",
		"SELECT TorrentID AS torrent FROM torrents_leech_stats WHERE Seeders <> 0 OR Leechers <> 0"
}

// EndedSince implements bridge.Site.
func (*Site) EndedSince() string {
	return "xbt_files_users p FORCE INDEX (PRIMARY) ON p.fid = x.torrent AND p.uid = x.member_id AND p.peer_id = x.peer AND NOT p.active AND p.mtime >= x.at"
}

// Snatched implements bridge.Site.
func (*Site) Snatched(member, torrent uint64) string {
	return fmt.Sprintf("SELECT 1 FROM xbt_snatched WHERE uid = %d AND fid = %d", member, torrent)
}

// Parents implements bridge.Site.
func (*Site) Parents() string {
	return "((SELECT 1 FROM torrents FORCE INDEX (PRIMARY) WHERE ID = x.torrent) IS NOT NULL)"
}

const userAgentBytesMax = 51

// WritePeers implements bridge.Site.
func (*Site) WritePeers(tx *bridge.Tx, peers []bridge.PeerChange) {
	bridge.Stage(tx, "lanternhold_peers", `torrent BIGINT UNSIGNED, member_id BIGINT UNSIGNED, peer BINARY(20), live BOOL, up BIGINT, down BIGINT,
		lacking BIGINT, seconds INT, announces INT, at BIGINT, address VARCHAR(15), agent VARCHAR(51), refused BOOL, listens INT, from_backup BOOL`, peers, func(p *bridge.PeerChange) []any {
		ip := ""
		if addr := p.Addr().Addr(); addr.Is4() && addr.String() != "127.0.0.1" { // an IPv6 address would not fit
			ip = addr.String()
		}
		return []any{
			p.SiteID, p.Member, p.PeerID[:], p.Active, p.Uploaded, p.Downloaded, p.Left, max(0, p.LastAtMs-p.StartedAtMs) / 1000,
			p.Announces, p.LastAtMs / 1000, ip, p.UserAgent[:min(len(p.UserAgent), userAgentBytesMax)], p.Refused, p.Addr().Port(), p.FromBackup,
		}
	})
	// A restored cluster's row may be older than the site's, up to which the member has been paid.
	tx.Exec(`UPDATE lanternhold_peers p STRAIGHT_JOIN xbt_files_users x FORCE INDEX (PRIMARY) ON x.fid = p.torrent AND x.uid = p.member_id AND x.peer_id = p.peer
		SET p.up = x.uploaded, p.down = x.downloaded, p.lacking = x.remaining, p.at = x.mtime
		WHERE p.from_backup AND (x.mtime, x.uploaded, x.downloaded) > (p.at, p.up, p.down)`)
	speed := func(column, now, before string) string {
		return fmt.Sprintf("%[1]s = IF(p.at > mtime, LEAST(GREATEST(CAST(%[2]s AS DECIMAL(30)) - %[3]s, 0) DIV (p.at - mtime), 2147483647), %[1]s)", column, now, before)
	}
	// The assignments run from left to right, so the speeds see the old counters.
	tx.Exec(`INSERT INTO xbt_files_users (fid, uid, peer_id, active, uploaded, downloaded, remaining, timespent, announced, mtime, ip, useragent, upspeed, downspeed, corrupt)
		SELECT p.torrent, p.member_id, p.peer, p.live, p.up, p.down, p.lacking, p.seconds, p.announces, p.at, p.address, p.agent, 0, 0, 0
		FROM lanternhold_peers p WHERE p.announces > 0 ORDER BY p.n
		ON DUPLICATE KEY UPDATE ` + speed("upspeed", "p.up", "uploaded") + ", " + speed("downspeed", "p.down", "downloaded") + `,
			active = p.live, uploaded = p.up, downloaded = p.down, remaining = p.lacking, timespent = p.seconds, announced = p.announces, mtime = p.at,
			ip = IF(p.live, p.address, ip), useragent = IF(p.agent = '', useragent, p.agent)`)
	tx.Exec(`UPDATE lanternhold_peers p STRAIGHT_JOIN xbt_files_users x FORCE INDEX (PRIMARY) ON x.fid = p.torrent AND x.uid = p.member_id AND x.peer_id = p.peer
		SET x.active = 0, x.uploaded = IF(p.refused, p.up, x.uploaded), x.downloaded = IF(p.refused, p.down, x.downloaded),
			x.remaining = IF(p.refused, p.lacking, x.remaining) WHERE p.announces = 0`)
	bridge.WriteConnectable(tx, "xbt_files_users", "p.fid = x.torrent AND p.uid = x.member_id AND p.peer_id = x.peer")
	// The reaper deletes a torrent whose last_action is old.
	tx.Exec(`UPDATE (SELECT torrent, ` + bridge.InSiteZone("FROM_UNIXTIME(MAX(at))") + ` AS seeded
			FROM lanternhold_peers WHERE lacking = 0 AND announces > 0 GROUP BY torrent) p
		STRAIGHT_JOIN torrents_leech_stats t FORCE INDEX (PRIMARY) ON t.TorrentID = p.torrent
		SET t.last_action = p.seeded WHERE t.last_action IS NULL OR t.last_action < p.seeded`)
}

// WriteCounts implements bridge.Site. The site makes the rows of torrents_leech_stats, so they are only updated.
func (*Site) WriteCounts(tx *bridge.Tx, swarms []bridge.SwarmChange) {
	bridge.StageCounts(tx, swarms)
	tx.Exec(`UPDATE lanternhold_counts c STRAIGHT_JOIN torrents_leech_stats t FORCE INDEX (PRIMARY) ON t.TorrentID = c.torrent
		SET t.Seeders = c.seeders, t.Leechers = c.leechers`)
}

// WriteTransfers implements bridge.Site. A token ends in the table, in the transaction of its snatch.
func (s *Site) WriteTransfers(tx *bridge.Tx, transfers []bridge.Transfer) {
	bridge.StageTransfers(tx, transfers)
	tx.Exec(`UPDATE ` + bridge.Balances + ` b STRAIGHT_JOIN torrents_leech_stats t FORCE INDEX (PRIMARY) ON t.TorrentID = b.torrent
		SET t.Balance = ` + bridge.Sum("t.Balance", "b.rise"))
	tx.Exec(`UPDATE lanternhold_transfers x STRAIGHT_JOIN users_freeleeches f FORCE INDEX (PRIMARY) ON f.UserID = x.member_id AND f.TorrentID = x.torrent
		SET f.Downloaded = ` + bridge.Sum("f.Downloaded", "GREATEST(x.downloaded - x.charged, 0)") + " WHERE NOT f.Expired")
	// A peer that was refused before the bridge saw it seed has left no other sign.
	tx.Exec(`UPDATE lanternhold_transfers x STRAIGHT_JOIN torrents_leech_stats t FORCE INDEX (PRIMARY) ON t.TorrentID = x.torrent
		SET t.last_action = ` + bridge.InSiteZone("FROM_UNIXTIME(x.seeded_at)") + ` WHERE x.seeded_ms > 0 AND t.last_action IS NULL`)
	s.endSpentTokens(tx, transfers)
	bridge.StageSnatches(tx, transfers)
	tx.Exec("UPDATE " + bridge.Snatches + " s STRAIGHT_JOIN torrents_leech_stats t FORCE INDEX (PRIMARY) ON t.TorrentID = s.torrent SET t.Snatched = " +
		bridge.WithSnatches("t.Snatched"))
	tx.Exec(`INSERT INTO xbt_snatched (uid, fid, tstamp, IP)
		SELECT member_id, torrent, at, COALESCE((SELECT ip FROM xbt_files_users FORCE INDEX (PRIMARY)
			WHERE fid = x.torrent AND uid = x.member_id ORDER BY mtime DESC LIMIT 1), '')
		FROM lanternhold_snatches x ORDER BY n`)
}

// endSpentTokens spares a token that was bought since, as the feed repeats itself after a restore.
func (s *Site) endSpentTokens(tx *bridge.Tx, transfers []bridge.Transfer) {
	spent := slices.DeleteFunc(slices.Clone(transfers), func(t bridge.Transfer) bool { return !t.TokenSpent && !t.Snatched })
	if len(spent) == 0 {
		return
	}
	bridge.Stage(tx, "lanternhold_spent", "member_id BIGINT UNSIGNED, torrent BIGINT UNSIGNED, at BIGINT", spent,
		func(t *bridge.Transfer) []any { return []any{t.Member, t.SiteID, t.AtMs / 1000} })
	tx.Exec(`UPDATE lanternhold_spent x STRAIGHT_JOIN users_freeleeches f FORCE INDEX (PRIMARY) ON f.UserID = x.member_id AND f.TorrentID = x.torrent
		SET f.Expired = 1 WHERE f.Time <= ` + s.AsSiteStamps("x.at"))
	s.noteEndedTokens(tx)
}
