package unit3d

import "github.com/lanternhold/lanternhold/internal/bridge"

// historyOf joins a staged table x to the rows h that have the seed time.
const historyOf = " STRAIGHT_JOIN history h FORCE INDEX (PRIMARY) ON h.user_id = x.member_id AND h.torrent_id = x.torrent"

// exemptTimeBeforeUpgrade keeps the part of a gap that lies before the bridge's upgrade out of the estimate. No transfer will replace it.
func exemptTimeBeforeUpgrade(tx *bridge.Tx) {
	upgradedSec := tx.UpgradedAtMs() / 1000
	if upgradedSec == 0 {
		return
	}
	secondsUntil := func(at string) string { return secondsSince("h.updated_at", at) }
	tx.Exec("UPDATE lanternhold_peers x"+bridge.SeededOf+historyOf+" SET s.estimated = s.estimated - "+secondsUntil("LEAST(x.at, ?)")+
		" WHERE h.seeder AND h.active AND x.lacking = 0 AND x.announces > 1 AND "+secondsUntil("x.at")+" BETWEEN 1 AND ? - 1 AND "+secondsUntil("?")+" > 0",
		upgradedSec, bridge.GapSecMax, upgradedSec)
}
