package unit3d

import "github.com/lanternhold/lanternhold/internal/bridge"

// The ledger's seeding time is exact, but comes only when a peer leaves, or once a day. In between,
// seedtime grows by the gaps between a peer's rows, which miss whatever happened while no bridge ran.
// lanternhold_seeded has the exact figure as of the last transfer, which takes the place of that estimate.

const seededOf = " STRAIGHT_JOIN lanternhold_seeded s FORCE INDEX (PRIMARY) ON s.member_id = x.member_id AND s.torrent = x.torrent"

// openSeedTimes starts each new member and torrent of a staged table from what the site has.
func openSeedTimes(tx *bridge.Tx, staged string) {
	tx.Exec(`INSERT IGNORE INTO lanternhold_seeded SELECT x.member_id, x.torrent, LEAST(COALESCE(h.seedtime, 0), 1e12) * 1000, 0 FROM ` + staged + ` x
		LEFT JOIN history h FORCE INDEX (PRIMARY) ON h.user_id = x.member_id AND h.torrent_id = x.torrent FOR UPDATE`)
}

// settleSeedTimes follows the writing of the staged transfers.
func settleSeedTimes(tx *bridge.Tx) {
	tx.Exec("UPDATE lanternhold_transfers x" + seededOf + " SET s.ms = s.ms + x.seeded_ms, s.through = x.seeded_at WHERE x.seeded_ms > 0")
	tx.Exec("UPDATE lanternhold_transfers x" + seededOf + ` STRAIGHT_JOIN history h FORCE INDEX (PRIMARY) ON h.user_id = x.member_id AND h.torrent_id = x.torrent
		SET h.seedtime = s.ms DIV 1000 WHERE x.seeded_ms > 0`)
}
