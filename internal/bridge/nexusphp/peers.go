package nexusphp

import (
	"cmp"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/bridge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Rows are inserted only where they are missing. An upsert would use up an id with every announce,
// and hit_and_runs.snatched_id holds only 2^31 of them.

const agentRunesMax = 60

type pair struct{ member, torrent uint64 }

// stagedPeer is a row with its place in its page.
type stagedPeer struct {
	*bridge.PeerChange
	// first and final are among its peer's rows. The others are the last announce of its member on its torrent, and on any.
	first, final, lastOfPair, lastOfMember bool
}

func placed(peers []bridge.PeerChange) []stagedPeer {
	type peer struct {
		pair
		id model.PeerID
	}
	rows := make([]stagedPeer, len(peers))
	final, ofPair, ofMember := map[peer]*stagedPeer{}, map[pair]*stagedPeer{}, map[uint64]*stagedPeer{}
	for i := range peers {
		p, row := &peers[i], &rows[i]
		key := peer{pair{p.Member, p.SiteID}, p.PeerID}
		*row = stagedPeer{PeerChange: p, first: final[key] == nil}
		if final[key] = row; p.Announces > 0 {
			ofPair[key.pair], ofMember[p.Member] = row, row
		}
	}
	for _, row := range final {
		row.final = true
	}
	for _, row := range ofPair {
		row.lastOfPair = true
	}
	for _, row := range ofMember {
		row.lastOfMember = true
	}
	return rows
}

// stagePeers leaves the columns from was_at on for what the site's row had, if the peer has one.
func (s *Site) stagePeers(w *writer, peers []bridge.PeerChange) {
	bridge.Stage(w.Tx, "lanternhold_peers", `member_id BIGINT UNSIGNED, torrent BIGINT UNSIGNED, peer BINARY(20), live BOOL, at BIGINT, wall DATETIME, began DATETIME,
		announces INT, from_backup BOOL, address VARCHAR(64), address4 VARCHAR(64), address6 VARCHAR(64), listens INT, client VARCHAR(60), family INT,
		up BIGINT, down BIGINT, lacking BIGINT, is_first BOOL, is_final BOOL, last_of_pair BOOL, last_of_member BOOL,
		was_at DATETIME, was_seeder BOOL, was_down BIGINT UNSIGNED, gap INT, seeded_here BOOL, since_change BIGINT, shift INT`, placed(peers), func(p *stagedPeer) []any {
		var address, address4, address6 string
		for i, endpoint := range p.Addrs {
			text := endpoint.Addr().String()
			if i == 0 {
				address = text
			}
			if endpoint.Addr().Is4() {
				address4 = text
			} else {
				address6 = text
			}
		}
		sinceChangeSec, shiftSec := s.lastChangeOfClocks(p.LastAtMs)
		family := 0
		if p.lastOfMember {
			family = w.clients.familyOf(p.PeerChange)
		}
		return []any{
			p.Member, p.SiteID, p.PeerID[:], p.Active, p.LastAtMs / 1000, s.wall(p.LastAtMs), s.wall(cmp.Or(p.StartedAtMs, p.LastAtMs)),
			p.Announces, p.FromBackup, address, address4, address6, p.Addr().Port(), fmt.Sprintf("%.*s", agentRunesMax, p.UserAgent), family,
			p.Uploaded, p.Downloaded, p.Left, p.first, p.final, p.lastOfPair, p.lastOfMember, nil, nil, nil, 0, false, sinceChangeSec, shiftSec,
		}
	})
}

// WritePeers implements bridge.Site.
func (s *Site) WritePeers(tx *bridge.Tx, peers []bridge.PeerChange) {
	w := s.beginWriting(tx)
	s.stagePeers(w, peers)
	const byWall = "TIMESTAMPDIFF(SECOND, p.last_action, x.wall)"
	const gap = "(" + byWall + " - IF(" + byWall + " BETWEEN 0 AND x.since_change, 0, x.shift))"
	w.Exec("UPDATE lanternhold_peers x"+inner+w.peers+" SET x.was_at = p.last_action, x.was_seeder = p.seeder = 'yes', x.was_down = p.downloaded, "+
		"x.seeded_here = p.seeder = 'yes' AND BINARY p.ip = BINARY x.address, x.gap = IF("+gap+" BETWEEN 0 AND ? - 1, "+gap+", 0) WHERE x.is_first AND x.announces > 0", bridge.GapSecMax)
	w.writePeerRows()
	w.limitSeeders()
	w.writeSnatchedTimes()
	// The site hides a torrent whose last_action is old, and may delete it. Like its own tracker, this moves that only with the counts.
	w.Exec(`UPDATE (SELECT torrent, MAX(wall) AS wall FROM lanternhold_peers WHERE announces > 0
			AND IF(was_at IS NULL, live OR NOT from_backup, was_seeder <> (lacking = 0) OR NOT live AND wall > was_at) GROUP BY torrent) x` + torrentsOf + `
		SET t.visible = 'yes', t.last_action = GREATEST(COALESCE(t.last_action, x.wall), x.wall)`)
	w.Exec("UPDATE lanternhold_peers x" + usersOf + " SET u.clientselect = IF(x.family > 0, x.family, u.clientselect), u.showclienterror = 'no'" +
		w.ifHas(lastAnnounceColumn, ", u.last_announce_at = x.wall") + " WHERE x.last_of_member" +
		w.ifHas(lastAnnounceColumn, " AND x.wall >= COALESCE(u.last_announce_at, x.wall)"))
	// An announce that brings download is tested with its transfer.
	w.openHitAndRuns(`(SELECT member_id, torrent, MAX(wall) AS wall, 0 AS uncounted FROM lanternhold_peers
		WHERE announces > 0 AND lacking > 0 AND IF(was_at IS NULL, announces = 1, was_down = down AND (live OR gap > 0)) GROUP BY member_id, torrent)`, "TRUE")
	w.noteAnnounced(false, "SELECT member_id AS id, MAX(at) AS at FROM lanternhold_peers WHERE announces > 0 GROUP BY member_id")
	w.noteAnnounced(true, "SELECT torrent AS id, MAX(at) AS at FROM lanternhold_peers WHERE announces > 0 GROUP BY torrent")
}

func (w *writer) writePeerRows() {
	const seeder, listed = "IF(x.lacking = 0, 'yes', 'no')", " WHERE x.is_final AND x.live AND x.announces > 0"
	w.Exec("DELETE p FROM lanternhold_peers x" + inner + w.peers + " WHERE NOT x.live")
	w.Exec("UPDATE lanternhold_peers x" + inner + w.peers + ` SET p.ip = IF(x.address = '', p.ip, x.address), p.port = IF(x.address = '', p.port, x.listens),
		p.ipv4 = x.address4, p.ipv6 = x.address6, p.agent = IF(x.client = '', p.agent, x.client), p.uploaded = x.up, p.downloaded = x.down, p.to_go = x.lacking,
		p.seeder = ` + seeder + `, p.prev_action = IF(x.gap > 0, x.was_at, p.prev_action), p.last_action = x.wall,
		p.finishedat = IF(x.lacking = 0 AND NOT x.was_seeder, x.at, p.finishedat)` + listed + " AND NOT (x.from_backup AND x.wall <= p.last_action)")
	w.Exec(`INSERT INTO peers (torrent, userid, peer_id, ip, ipv4, ipv6, port, agent, passkey, uploaded, downloaded, to_go, seeder, started, last_action,
			uploadoffset, downloadoffset)
		SELECT x.torrent, x.member_id, x.peer, x.address, x.address4, x.address6, x.listens, x.client, u.passkey, x.up, x.down, x.lacking, ` + seeder + `, x.began, x.wall,
			IF(x.announces = 1, x.up, 0), IF(x.announces = 1, x.down, 0)
		FROM lanternhold_peers x` + known + outer + w.peers + listed + " AND p.id IS NULL ORDER BY x.n")
}

// writeSnatchedTimes gives each gap to what the peer was at its start. A member's seed time grows no faster than the clock.
func (w *writer) writeSnatchedTimes() {
	w.Exec(`INSERT INTO snatched (torrentid, userid, startdat, last_action) SELECT x.torrent, x.member_id, x.began, x.began
		FROM lanternhold_peers x` + known + outer + w.snatched + " WHERE x.last_of_pair AND h.id IS NULL ORDER BY x.n")
	const gaps = `(SELECT member_id, torrent, MAX(at) AS at, MAX(wall) AS wall, SUM(IF(was_seeder AND announces > 1, gap, 0)) AS seeded,
		SUM(IF(was_seeder, 0, gap)) AS leeched, SUM(IF(lacking > 0, gap, 0)) AS waited FROM lanternhold_peers WHERE gap > 0 GROUP BY member_id, torrent)`
	bridge.EstimateSeedTimes(w.Tx, inner+w.snatched, func() {
		w.Exec("UPDATE " + gaps + " x" + torrentsOf + bridge.SeededOf + inner + w.snatched + ` SET h.leechtime = h.leechtime + x.leeched,
			h.seedtime = h.seedtime + IF(x.at > s.through, GREATEST(LEAST(x.seeded, COALESCE(TIMESTAMPDIFF(SECOND, h.last_action, x.wall), x.seeded)) - ` +
			bridge.WithheldSec + ", 0), 0)" +
			w.ifHas(noSeederColumn, ", h.leech_time_no_seeder = h.leech_time_no_seeder + IF(t.seeders = 0, x.waited, 0)"))
	})
	// A row without a port has only been made so far, perhaps by a transfer.
	w.Exec("UPDATE lanternhold_peers x" + inner + w.snatched + ` SET h.to_go = x.lacking, h.last_action = x.wall, h.ip = IF(h.ip = '', x.address, h.ip),
		h.port = IF(h.port = 0, x.listens, h.port) WHERE x.last_of_pair AND (h.port = 0 OR x.wall >= COALESCE(h.last_action, x.wall))`)
}

// WriteCounts implements bridge.Site. The site hides a torrent without seeders, and relies on its tracker to show it again.
func (*Site) WriteCounts(tx *bridge.Tx, swarms []bridge.SwarmChange) {
	bridge.StageCounts(tx, swarms)
	tx.Exec("UPDATE lanternhold_counts x" + torrentsOf + " SET t.visible = 'yes' WHERE t.seeders = 0 AND x.seeders > 0")
	tx.Exec("UPDATE lanternhold_counts x" + torrentsOf + ` SET t.leechers = x.leechers,
		t.seeders = GREATEST(x.seeders - (SELECT COUNT(*) FROM lanternhold_surplus s WHERE s.torrent = x.torrent), LEAST(x.seeders, 1))`)
}
