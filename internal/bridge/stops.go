package bridge

// A restored cluster sends the peers of its backup again, also those that have ended since. The site's own row cannot
// always tell: UNIT3D deletes a stopped peer's within two minutes. So the bridge keeps each end that it writes.

// stopsTable has the Unix second of each ended peer's last announce.
const stopsTable = `CREATE TABLE IF NOT EXISTS lanternhold_stops (torrent BIGINT UNSIGNED, member_id BIGINT UNSIGNED, peer BINARY(20), at BIGINT NOT NULL,
	PRIMARY KEY (torrent, member_id, peer), KEY (at)) ENGINE=InnoDB`

// stoppedSince is Site.EndedSince for that table.
const stoppedSince = "lanternhold_stops s FORCE INDEX (PRIMARY) ON s.torrent = x.torrent AND s.member_id = x.member_id AND s.peer = x.peer AND s.at >= x.at"

// noteStops follows Site.WritePeers, whose staged rows it uses.
func (b *Bridge) noteStops(tx *Tx, peers []PeerChange) {
	ends := count(peers, func(p PeerChange) bool { return !p.Active })
	if ends < len(peers) {
		tx.Exec("DELETE s FROM lanternhold_peers x STRAIGHT_JOIN lanternhold_stops s FORCE INDEX (PRIMARY) " +
			"ON s.torrent = x.torrent AND s.member_id = x.member_id AND s.peer = x.peer WHERE x.live AND x.at >= s.at")
	}
	if ends > 0 {
		tx.Exec("DELETE FROM lanternhold_stops WHERE at < ? ORDER BY at, torrent, member_id, peer LIMIT ?", b.API.Now().Unix()-endKeptSec, 2*ends)
		tx.Exec(`INSERT INTO lanternhold_stops SELECT x.torrent, x.member_id, x.peer, x.at FROM lanternhold_peers x WHERE NOT x.live AND x.at > 0 ORDER BY x.n
			ON DUPLICATE KEY UPDATE lanternhold_stops.at = GREATEST(lanternhold_stops.at, x.at)`)
	}
}
