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

// settles holds for a staged transfer x that takes the place of its estimate. Time that a restored cluster has counted again adds nothing, and still does.
const settles = " WHERE x.seeded_ms > 0 OR x.seeded_at > s.through"

// SettleSeedTimes follows the writing of the staged transfers.
func SettleSeedTimes(tx *Tx, rowsOf string) {
	openSeedTimes(tx, "lanternhold_transfers")
	tx.Exec("UPDATE lanternhold_transfers x" + SeededOf + rowsOf + `
		SET h.seedtime = GREATEST(CAST(h.seedtime AS SIGNED) - s.estimated + (s.rest_ms + x.seeded_ms) DIV 1000, 0)` + settles)
	tx.Exec("UPDATE lanternhold_transfers x" + SeededOf + " SET s.estimated = 0, s.rest_ms = (s.rest_ms + x.seeded_ms) MOD 1000, s.through = x.seeded_at" + settles)
}

// RaiseSeedTimes is SettleSeedTimes for a column that must never fall. What was estimated too high is carried forward as a negative rest_ms.
func RaiseSeedTimes(tx *Tx, rowsOf string) {
	openSeedTimes(tx, "lanternhold_transfers")
	const dueMs = "(s.rest_ms + x.seeded_ms - 1000 * s.estimated)"
	tx.Exec("UPDATE lanternhold_transfers x" + SeededOf + rowsOf + " SET h.seedtime = h.seedtime + GREATEST(" + dueMs + ", 0) DIV 1000" + settles)
	// A statement on several tables makes its assignments in no fixed order.
	tx.Exec("UPDATE lanternhold_transfers x" + SeededOf + " SET s.rest_ms = IF(" + dueMs + " < 0, " + dueMs + ", " + dueMs + " MOD 1000)" + settles)
	tx.Exec("UPDATE lanternhold_transfers x" + SeededOf + " SET s.estimated = 0, s.through = x.seeded_at" + settles)
}

// WithheldSec is an expression, inside EstimateSeedTimes, for what such a column's estimate must leave out. The first after a transfer repays
// what is carried forward, and one second more, since a difference of whole seconds can be that much too high.
const WithheldSec = "IF(s.estimated + CAST(h.seedtime AS SIGNED) = 0, 1 + (GREATEST(-s.rest_ms, 0) + 999) DIV 1000, 0)"
