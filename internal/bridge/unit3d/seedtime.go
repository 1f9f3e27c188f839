package unit3d

import "github.com/lanternhold/lanternhold/internal/bridge"

// The ledger's seeding time is exact, but comes only when a peer leaves, or once a day. In between,
// seedtime grows by the gaps between a peer's rows, which miss whatever happened while no bridge ran.
// lanternhold_seeded has the seconds that were so estimated, and the next transfer takes their place.
// The column is only added to, since the site may change it too.

const (
	seededOf  = " STRAIGHT_JOIN lanternhold_seeded s FORCE INDEX (PRIMARY) ON s.member_id = x.member_id AND s.torrent = x.torrent"
	historyOf = " STRAIGHT_JOIN history h FORCE INDEX (PRIMARY) ON h.user_id = x.member_id AND h.torrent_id = x.torrent"
)

func openSeedTimes(tx *bridge.Tx, staged string) {
	tx.Exec("INSERT IGNORE INTO lanternhold_seeded SELECT member_id, torrent, 0, 0, 0 FROM " + staged)
}

// estimateSeedTimes notes what write adds to the seed time of the staged peers.
func estimateSeedTimes(tx *bridge.Tx, write func()) {
	add := func(sign string) {
		// Each matching row of a table is updated once, however many peers join to it.
		tx.Exec("UPDATE lanternhold_peers x" + seededOf + historyOf + " SET s.estimated = s.estimated " + sign + " CAST(h.seedtime AS SIGNED)")
	}
	openSeedTimes(tx, "lanternhold_peers")
	exemptTimeBeforeUpgrade(tx)
	add("-")
	write()
	add("+")
}

// exemptTimeBeforeUpgrade keeps the part of a gap that lies before the bridge's upgrade out of the estimate. No transfer will replace it.
func exemptTimeBeforeUpgrade(tx *bridge.Tx) {
	upgradedSec := tx.UpgradedAtMs() / 1000
	if upgradedSec == 0 {
		return
	}
	secondsUntil := func(at string) string { return secondsSince("h.updated_at", at) }
	tx.Exec("UPDATE lanternhold_peers x"+seededOf+historyOf+" SET s.estimated = s.estimated - "+secondsUntil("LEAST(x.at, ?)")+
		" WHERE h.seeder AND h.active AND x.lacking = 0 AND x.announces > 1 AND "+secondsUntil("x.at")+" BETWEEN 1 AND ? - 1 AND "+secondsUntil("?")+" > 0",
		upgradedSec, seedGapSecMax, upgradedSec)
}

// settleSeedTimes follows the writing of the staged transfers.
func settleSeedTimes(tx *bridge.Tx) {
	openSeedTimes(tx, "lanternhold_transfers")
	// Time that a restored cluster has counted again adds nothing, and still takes the place of its estimate.
	const settles = " WHERE x.seeded_ms > 0 OR x.seeded_at > s.through"
	tx.Exec("UPDATE lanternhold_transfers x" + seededOf + historyOf + `
		SET h.seedtime = GREATEST(CAST(h.seedtime AS SIGNED) - s.estimated + (s.rest_ms + x.seeded_ms) DIV 1000, 0)` + settles)
	tx.Exec("UPDATE lanternhold_transfers x" + seededOf + " SET s.estimated = 0, s.rest_ms = (s.rest_ms + x.seeded_ms) MOD 1000, s.through = x.seeded_at" + settles)
}
