package unit3d

import (
	"github.com/lanternhold/lanternhold/internal/bridge"
)

// known joins a staged table x to its member's group, and leaves out the rows whose
// member or torrent is gone, which the foreign keys would refuse.
const known = " STRAIGHT_JOIN users u FORCE INDEX (PRIMARY) ON u.id = x.member_id " +
	"STRAIGHT_JOIN torrents t FORCE INDEX (PRIMARY) ON t.id = x.torrent LEFT JOIN `groups` g FORCE INDEX (PRIMARY) ON g.id = u.group_id"

// immune is whether the site's own announce would spare that member hit-and-run warnings.
const immune = "(u.is_donor OR COALESCE(g.is_immune, 0))"

// Lock implements bridge.Site. The foreign keys of a page of peers take shared locks on members.
func (*Site) Lock(locks bridge.Locks) {
	const usersOf = " STRAIGHT_JOIN users u FORCE INDEX (PRIMARY) ON u.id = x.member_id"
	if locks.ForCredit {
		locks.Write("users", "u", usersOf)
	} else {
		locks.Read("users", "u", usersOf)
	}
	locks.Write("torrents", "t", " STRAIGHT_JOIN torrents t FORCE INDEX (PRIMARY) ON t.id = x.torrent")
	locks.Write("history", "h", historyOf)
	if !locks.ForCredit {
		locks.Write("peers", "p", " STRAIGHT_JOIN peers p FORCE INDEX (PRIMARY) ON p.user_id = x.member_id AND p.torrent_id = x.torrent AND p.peer_id = x.peer")
	}
}

// WritePeers implements bridge.Site.
func (*Site) WritePeers(tx *bridge.Tx, peers []bridge.PeerChange) {
	bridge.Stage(tx, "lanternhold_peers", `member_id BIGINT UNSIGNED, torrent BIGINT UNSIGNED, peer BINARY(20), address VARBINARY(16), listens INT,
		client VARCHAR(64), up BIGINT, down BIGINT, lacking BIGINT, live BOOL, any_live BOOL, any_seeding BOOL, announces INT, at BIGINT, refused BOOL, from_backup BOOL`,
		peers, func(p *bridge.PeerChange) []any {
			return []any{
				p.Member, p.SiteID, p.PeerID[:], append([]byte{}, p.Addr().Addr().AsSlice()...), p.Addr().Port(), p.UserAgent, p.Uploaded, p.Downloaded, p.Left,
				p.Active, p.MemberActive, p.MemberSeeding, p.Announces, p.LastAtMs / 1000, p.Refused, p.FromBackup,
			}
		})
	// A restored cluster's row may be older than the site's, up to which the member has been paid.
	ageSec := secondsSince("p.updated_at", "x.at")
	tx.Exec(`UPDATE lanternhold_peers x STRAIGHT_JOIN peers p FORCE INDEX (PRIMARY) ON p.user_id = x.member_id AND p.torrent_id = x.torrent AND p.peer_id = x.peer
		SET x.up = p.uploaded, x.down = p.downloaded, x.lacking = p.left, x.at = x.at - ` + ageSec + `
		WHERE x.from_backup AND (0, p.uploaded, p.downloaded) > (` + ageSec + ", x.up, x.down)")
	const announced = " WHERE x.announces > 0 ORDER BY x.n"
	at := timestamp("x.at")
	tx.Exec("INSERT INTO peers (user_id, torrent_id, peer_id, ip, port, agent, uploaded, downloaded, `left`, seeder, active, visible, created_at, updated_at)" + `
		SELECT x.member_id, x.torrent, x.peer, IF(x.address = '', x'00000000', x.address), x.listens, x.client, x.up, x.down, x.lacking, x.lacking = 0, x.live, x.live, ` +
		at + ", " + at + " FROM lanternhold_peers x" + known + announced + `
		ON DUPLICATE KEY UPDATE peers.ip = IF(x.address = '', peers.ip, x.address), peers.port = IF(x.address = '', peers.port, x.listens),
			peers.agent = IF(x.client = '', peers.agent, x.client), peers.uploaded = x.up, peers.downloaded = x.down, peers.left = x.lacking,
			peers.seeder = x.lacking = 0, peers.active = x.live, peers.visible = x.live, peers.updated_at = ` + at)
	bridge.WriteConnectable(tx, "peers", "p.user_id = x.member_id AND p.torrent_id = x.torrent AND p.peer_id = x.peer")
	// The assignments run from left to right, so seed time sees the row as it was.
	gap := secondsSince("history.updated_at", "x.at")
	// The end of a peer, as by its lapse, can come after a later announce of another. A row that only a transfer has made has no agent.
	// The times are compared as they are stored, since all of an hour that the site's zone skips becomes its end.
	overtaken := "(NOT x.live AND history.agent <> '' AND COALESCE(history.updated_at > " + at + " AND history.updated_at <= " + now() + ", 0))"
	// Only a new announce ends a moderator's immunity. A lapse, or a restored cluster, sends an old one again.
	history := `INSERT INTO history (user_id, torrent_id, agent, client_uploaded, client_downloaded, seeder, active, immune, created_at, updated_at)
		SELECT x.member_id, x.torrent, x.client, x.up, x.down, x.any_seeding OR x.lacking = 0, x.any_live, ` + immune + ", " + at + ", " + at + `
		FROM lanternhold_peers x` + known + bridge.SeededOf + announced + `
		ON DUPLICATE KEY UPDATE
			history.seedtime = history.seedtime + IF(history.seeder AND history.active AND x.lacking = 0 AND x.announces > 1 AND x.at > s.through AND ` + gap + ` BETWEEN 1 AND ? - 1, ` + gap + `, 0),
			history.client_uploaded = IF(` + overtaken + `, history.client_uploaded, x.up),
			history.client_downloaded = IF(` + overtaken + `, history.client_downloaded, x.down),
			history.seeder = x.any_seeding OR IF(` + overtaken + `, history.seeder AND NOT x.any_live, x.lacking = 0),
			history.agent = IF(x.client = '' OR ` + overtaken + `, history.agent, x.client),
			history.active = x.any_live, history.immune = history.immune AND (` + immune + ` OR (history.updated_at >= ` + at + `) IS TRUE),
			history.updated_at = GREATEST(COALESCE(history.updated_at, ` + at + "), " + at + ")"
	bridge.EstimateSeedTimes(tx, historyOf, func() {
		exemptTimeBeforeUpgrade(tx)
		tx.Exec(history, bridge.GapSecMax)
	})
	// These are refused, or were imported and lapsed without announcing here.
	tx.Exec(`UPDATE lanternhold_peers x STRAIGHT_JOIN peers p FORCE INDEX (PRIMARY) ON p.user_id = x.member_id AND p.torrent_id = x.torrent AND p.peer_id = x.peer
		SET p.active = 0, p.visible = 0, p.uploaded = IF(x.refused, x.up, p.uploaded), p.downloaded = IF(x.refused, x.down, p.downloaded),
			p.left = IF(x.refused, x.lacking, p.left), p.seeder = IF(x.refused, x.lacking = 0, p.seeder) WHERE x.announces = 0`)
	const ended = "UPDATE lanternhold_peers x STRAIGHT_JOIN history FORCE INDEX (PRIMARY) ON history.user_id = x.member_id AND history.torrent_id = x.torrent"
	tx.Exec(ended + " SET history.active = 0 WHERE x.announces = 0 AND NOT x.any_live")
	tx.Exec(ended + ` SET history.client_uploaded = x.up, history.client_downloaded = x.down, history.seeder = x.lacking = 0
		WHERE x.refused AND NOT x.any_live AND NOT ` + overtaken)
}

// WriteCounts implements bridge.Site. The site's search indexes only the torrents whose updated_at has moved.
func (*Site) WriteCounts(tx *bridge.Tx, swarms []bridge.SwarmChange) {
	bridge.StageCounts(tx, swarms)
	tx.Exec(`UPDATE lanternhold_counts c STRAIGHT_JOIN torrents t FORCE INDEX (PRIMARY) ON t.id = c.torrent
		SET t.seeders = c.seeders, t.leechers = c.leechers, t.updated_at = ` + now() + `
		WHERE t.seeders <> c.seeders OR t.leechers <> c.leechers`)
}

// WriteTransfers implements bridge.Site. It leaves updated_at and active alone, or credit
// that is released later would put off a hit-and-run warning.
func (*Site) WriteTransfers(tx *bridge.Tx, transfers []bridge.Transfer) {
	bridge.StageTransfers(tx, transfers)
	tx.Exec(`INSERT INTO history (user_id, torrent_id, agent, client_uploaded, client_downloaded, seeder, active, immune, created_at, updated_at,
			uploaded, actual_uploaded, downloaded, actual_downloaded, completed_at)
		SELECT x.member_id, x.torrent, '', 0, 0, 0, 0, ` + immune + ", " + timestamp("x.at") + ", " + timestamp("x.at") + `,
			x.awarded, x.claimed, x.charged, x.downloaded, ` + wall("x.snatched_at") + " FROM lanternhold_transfers x" + known + `
		ON DUPLICATE KEY UPDATE history.uploaded = ` + bridge.Sum("history.uploaded", "x.awarded") + `,
			history.actual_uploaded = ` + bridge.Sum("history.actual_uploaded", "x.claimed") + `,
			history.downloaded = ` + bridge.Sum("history.downloaded", "x.charged") + `,
			history.actual_downloaded = ` + bridge.Sum("history.actual_downloaded", "x.downloaded") + `,
			history.completed_at = COALESCE(history.completed_at, ` + wall("x.snatched_at") + ")")
	tx.Exec("UPDATE " + bridge.Balances + " b STRAIGHT_JOIN torrents t FORCE INDEX (PRIMARY) ON t.id = b.torrent SET t.balance = " +
		bridge.Sum("COALESCE(t.balance, 0)", "b.rise") + ", t.updated_at = " + now())
	bridge.SettleSeedTimes(tx, historyOf)
	bridge.StageSnatches(tx, transfers)
	tx.Exec("UPDATE " + bridge.Snatches + " s STRAIGHT_JOIN torrents t FORCE INDEX (PRIMARY) ON t.id = s.torrent " +
		"SET t.times_completed = " + bridge.WithSnatches("t.times_completed") + ", t.updated_at = " + now())
}
