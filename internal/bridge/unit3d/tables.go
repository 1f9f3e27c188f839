// Package unit3d is the bridge's part for a UNIT3D site, in place of UNIT3D-Announce.
package unit3d

import (
	"context"
	"database/sql"
	"fmt"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/bridge"
)

// Site implements bridge.Site.
type Site struct {
	*bridge.Bridge
	// Key is the site's TRACKER_KEY.
	Key    string
	AppKey AppKey
}

// Review implements bridge.Site.
func (*Site) Review(context.Context) (bridge.Review, error) { return bridge.Review{}, nil }

// user is a row of the table users, with what its rules depend on.
type user struct {
	ID          uint64 `json:"id"`
	GroupID     uint64 `json:"group_id"`
	Passkey     string `json:"passkey"`
	CanDownload bool   `json:"can_download"`
	IsDonor     bool   `json:"is_donor"`
	IsLifetime  bool   `json:"is_lifetime"`

	name               string
	deleted, freeleech bool
}

type group struct {
	id                               uint64
	blocked, freeleech, doubleUpload bool
	downloadSlots                    int
}

func (s *Site) users(ctx context.Context, id uint64) ([]user, error) {
	return bridge.All(ctx, s.DB, `SELECT id, group_id, passkey, can_download <> 0, is_donor <> 0, is_lifetime <> 0, username, deleted_at IS NOT NULL,
		id IN (SELECT user_id FROM personal_freeleeches) FROM users WHERE ? = 0 OR id = ?`, func(u *user) []any {
		return []any{&u.ID, &u.GroupID, &u.Passkey, &u.CanDownload, &u.IsDonor, &u.IsLifetime, &u.name, &u.deleted, &u.freeleech}
	}, id, id)
}

// members applies each user's group to it. A user without a group may not announce.
func (s *Site) members(ctx context.Context, users []user) (members []bridge.Member, _ error) {
	rows, err := bridge.All(ctx, s.DB, "SELECT id, slug IN ('banned', 'validating', 'disabled'), is_freeleech <> 0, is_double_upload <> 0, "+
		"COALESCE(download_slots, ?) FROM `groups`", func(g *group) []any {
		return []any{&g.id, &g.blocked, &g.freeleech, &g.doubleUpload, &g.downloadSlots}
	}, bridge.UnlimitedSlots)
	groups := map[uint64]group{}
	for _, g := range rows {
		groups[g.id] = g
	}
	for _, u := range users {
		g, grouped := groups[u.GroupID]
		members = append(members, bridge.Member{ID: u.ID, Passkey: u.Passkey, Name: u.name, FreeByRow: u.freeleech, MemberRules: bridge.MemberRules{
			Disabled: u.deleted || g.blocked || !grouped, CanLeech: u.CanDownload, DownloadSlots: max(g.downloadSlots, bridge.UnlimitedSlots),
			Percentages: boosted(bridge.Plain, g.doubleUpload, g.freeleech || u.freeleech),
		}})
	}
	return members, err
}

func boosted(p bridge.Percentages, doubleUpload, free bool) bridge.Percentages {
	if doubleUpload {
		p.UpPercent = max(p.UpPercent, 200)
	}
	if free {
		p.DownPercent = 0
	}
	return p
}

// Members implements bridge.Site.
func (s *Site) Members(ctx context.Context, id uint64) ([]bridge.Member, error) {
	users, err := s.users(ctx, id)
	if err != nil {
		return nil, err
	}
	return s.members(ctx, users)
}

// statuses is by the site's number.
var statuses = []string{"pending", bridge.Approved, "rejected", "postponed"}

func statusOf(number int) string {
	if number < 0 || number >= len(statuses) {
		return statuses[0]
	}
	return statuses[number]
}

// torrent is a row of the table torrents, before featuring is applied to it.
type torrent struct {
	bridge.Torrent
	status   int
	featured bool
}

func (t *torrent) tracked() bridge.Torrent {
	tracked := t.Torrent
	tracked.FreeByRow = t.featured
	tracked.Status, tracked.Percentages = statusOf(t.status), boosted(t.Percentages, t.featured, t.featured)
	return tracked
}

// outranks reports whether t stands for an info hash that both have. The site does not keep those unique.
func (t *torrent) outranks(other *torrent) bool {
	approved, otherApproved := statusOf(t.status) == bridge.Approved, statusOf(other.status) == bridge.Approved
	return approved && !otherApproved || approved == otherApproved && t.SiteID < other.SiteID
}

func (s *Site) torrents(ctx context.Context, id uint64) ([]torrent, error) {
	return s.torrentsWhere(ctx, "(? = 0 OR id = ?)", id, id)
}

// torrentsWhere puts each row before those that it outranks.
func (s *Site) torrentsWhere(ctx context.Context, condition string, args ...any) ([]torrent, error) {
	name, err := s.ColumnOrEmpty(ctx, "torrents", "name")
	if err != nil {
		return nil, err
	}
	return bridge.All(ctx, s.DB, `SELECT id, info_hash, CAST(size AS SIGNED), file_name, status, IF(doubleup, 200, 100),
		LEAST(GREATEST(100 - CAST(free AS SIGNED), 0), 100), times_completed, id IN (SELECT torrent_id FROM featured_torrents), `+name+`
		FROM torrents WHERE deleted_at IS NULL AND `+condition+` ORDER BY status <> 1, id`, func(t *torrent) []any {
		return []any{&t.SiteID, bridge.Binary(t.InfoHash[:]), &t.Size, &t.File, &t.status, &t.UpPercent, &t.DownPercent, &t.Snatches, &t.featured, &t.Name}
	}, args...)
}

// Torrents implements bridge.Site.
func (s *Site) Torrents(ctx context.Context, id uint64) ([]bridge.Torrent, error) {
	return allTracked(s.torrents(ctx, id))
}

// NewestTorrents implements bridge.Site.
func (s *Site) NewestTorrents(ctx context.Context, count int) ([]bridge.Torrent, error) {
	return allTracked(s.torrentsWhere(ctx, "id > (SELECT CAST(MAX(id) AS SIGNED) - ? FROM torrents)", count))
}

func allTracked(rows []torrent, err error) (torrents []bridge.Torrent, _ error) {
	for i := range rows {
		torrents = append(torrents, rows[i].tracked())
	}
	return torrents, err
}

// Tokens implements bridge.Site. They last for good.
func (s *Site) Tokens(ctx context.Context) ([]bridge.Token, error) {
	return bridge.All(ctx, s.DB, `SELECT DISTINCT f.user_id, t.info_hash FROM freeleech_tokens f
		STRAIGHT_JOIN torrents t FORCE INDEX (PRIMARY) ON t.id = f.torrent_id
		STRAIGHT_JOIN users u FORCE INDEX (PRIMARY) ON u.id = f.user_id WHERE t.deleted_at IS NULL AND u.deleted_at IS NULL`, func(token *bridge.Token) []any {
		return []any{&token.Member, bridge.Binary(token.InfoHash[:])}
	})
}

// Settings implements bridge.Site. The largest upload factor and the smallest download factor win.
func (s *Site) Settings(ctx context.Context) (bridge.Settings, error) {
	denied, err := bridge.Strings(ctx, s.DB, "SELECT peer_id_prefix FROM blacklist_clients WHERE LENGTH(peer_id_prefix) > 0 ORDER BY peer_id_prefix")
	return bridge.Settings{Clients: []string{}, DeniedClients: denied, Multipliers: "best"}, err
}

// LivePeers implements bridge.Site. The site keeps a lapsed peer for two days, and the old tracker counts on from its row.
func (s *Site) LivePeers(ctx context.Context, yield func(*bridge.LivePeer) error) error {
	const most = "LEAST(p.%s, 9223372036854775807)"
	return bridge.Each(ctx, s.DB, fmt.Sprintf("SELECT p.user_id, t.info_hash, p.peer_id, p.ip, p.port, p.active <> 0, "+most+", "+most+", "+most+
		" FROM peers p STRAIGHT_JOIN torrents t FORCE INDEX (PRIMARY) ON t.id = p.torrent_id", "uploaded", "downloaded", "`left`"), func(rows *sql.Rows) error {
		var p bridge.LivePeer
		var ip []byte
		var active bool
		if err := rows.Scan(&p.Member, bridge.Binary(p.InfoHash[:]), bridge.Binary(p.PeerID[:]), &ip, &p.Port, &active, &p.Uploaded, &p.Downloaded, &p.Left); err != nil {
			return err
		}
		if !active {
			p.Event = bridge.Inactive
		}
		p.IP, _ = netip.AddrFromSlice(ip) // one of another length counts as hidden
		return yield(&p)
	})
}

// Totals implements bridge.Site.
func (*Site) Totals() (table, key string) { return "users", "id" }

// Written implements bridge.Site.
func (*Site) Written() []string { return []string{"users", "torrents", "peers", "history"} }

// Accounts implements bridge.Site.
func (*Site) Accounts() string { return "users" }

// Uploads implements bridge.Site.
func (*Site) Uploads() bridge.Uploads {
	return bridge.Uploads{Exists: "t.deleted_at IS NULL", Added: "created_at", AddedSec: "-" + secondsSince("t.created_at", "0")}
}

// Shown implements bridge.Site.
func (*Site) Shown() (peers, torrents string) {
	return "SELECT torrent_id AS torrent, user_id AS member_id, peer_id AS peer FROM peers WHERE active",
		"SELECT id AS torrent FROM torrents WHERE seeders <> 0 OR leechers <> 0"
}

// EndedSince implements bridge.Site. In a long outage the site itself makes silent peers inactive, but leaves them visible.
func (*Site) EndedSince() string {
	return "peers p FORCE INDEX (PRIMARY) ON p.user_id = x.member_id AND p.torrent_id = x.torrent AND p.peer_id = x.peer " +
		"AND NOT p.active AND NOT p.visible AND p.updated_at >= " + timestamp("x.at")
}

// Snatched implements bridge.Site.
func (*Site) Snatched(member, torrent uint64) string {
	return fmt.Sprintf("SELECT 1 FROM history WHERE user_id = %d AND torrent_id = %d AND completed_at IS NOT NULL", member, torrent)
}

// Parents implements bridge.Site.
func (*Site) Parents() string { return bridge.HasUserAndTorrent }
