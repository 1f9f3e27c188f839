package bridge

// The ledger's seeding time is exact, but comes only when a peer leaves, or once a day. In between, a site's column
// seedtime grows by the gaps between a peer's rows, which miss whatever happened while no bridge ran.
// lanternhold_seeded has the seconds that were so estimated, and the next transfer takes their place.
// The column is only added to, since the site may change it too.

// GapSecMax is the gap between two announces from which it earns no time.
const GapSecMax = 9000

// SeededOf joins a staged table x to its rows s of lanternhold_seeded. The ledger has settled the time up to the Unix second s.through.
const SeededOf = " STRAIGHT_JOIN lanternhold_seeded s FORCE INDEX (PRIMARY) ON s.member_id = x.member_id AND s.torrent = x.torrent"

func openSeedTimes(tx *Tx, staged string) {
	tx.Exec("INSERT IGNORE INTO lanternhold_seeded SELECT member_id, torrent, 0, 0, 0 FROM " + staged)
}

// EstimateSeedTimes notes what write adds to the seed time of the staged peers. rowsOf joins them, as x, to the site's rows h.
func EstimateSeedTimes(tx *Tx, rowsOf string, write func()) {
	add := func(sign string) {
		// Each matching row of a table is updated once, however many peers join to it.
		tx.Exec("UPDATE lanternhold_peers x" + SeededOf + rowsOf + " SET s.estimated = s.estimated " + sign + " CAST(h.seedtime AS SIGNED)")
	}
	openSeedTimes(tx, "lanternhold_peers")
	add("-")
	write()
	add("+")
}

// SettleSeedTimes follows the writing of the staged transfers.
func SettleSeedTimes(tx *Tx, rowsOf string) {
	openSeedTimes(tx, "lanternhold_transfers")
	// Time that a restored cluster has counted again adds nothing, and still takes the place of its estimate.
	const settles = " WHERE x.seeded_ms > 0 OR x.seeded_at > s.through"
	tx.Exec("UPDATE lanternhold_transfers x" + SeededOf + rowsOf + `
		SET h.seedtime = GREATEST(CAST(h.seedtime AS SIGNED) - s.estimated + (s.rest_ms + x.seeded_ms) DIV 1000, 0)` + settles)
	tx.Exec("UPDATE lanternhold_transfers x" + SeededOf + " SET s.estimated = 0, s.rest_ms = (s.rest_ms + x.seeded_ms) MOD 1000, s.through = x.seeded_at" + settles)
}
