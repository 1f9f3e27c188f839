//go:build debian

package endtoend_test

import (
	"fmt"
	"testing"
)

// deleteStoppedPeers is what UNIT3D's scheduler does every two minutes.
const deleteStoppedPeers = "DELETE FROM peers WHERE NOT active"

// Member 1 goes on, 2 stops in the lost time, and 3 stops and starts again.
func TestAStopOutlastsARestoreAlthoughTheSiteHasDeletedItsRow(t *testing.T) {
	t.Parallel()
	const shown = "SELECT active, (SELECT COUNT(*) FROM peers WHERE active), (SELECT SUM(seeders) FROM torrents) FROM history ORDER BY user_id"
	b := newSmallSite(t, unit3dSite, 3)
	bridge := b.moveIn()
	say := func(event string, members ...int) {
		for _, member := range members {
			b.announce(peer{member: member, hash: id20(1), event: event})
		}
	}
	say("started", 1, 2, 3)
	file := b.backUp()
	say("stopped", 2, 3)
	b.await(shown, "1 1 1, 0 1 1, 0 1 1")
	b.exec(deleteStoppedPeers)
	say("started", 3)
	b.await(shown, "1 2 2, 0 2 2, 1 2 2")
	b.restore(file, bridge)
	b.awaitAPI(fmt.Sprintf("/v1/torrents/%x/peers", id20(1)), `"seeding":2`)
	b.announce(peer{member: 1, hash: id20(1), uploaded: 5})
	b.await("SELECT SUM(uploaded) FROM peers", "5")
	b.await(shown, "1 2 2, 0 2 2, 1 2 2")
}

// A restored cluster sends each peer's last announce again, as a lapse does. Member 1 had stopped, 2 is silent, and 3 announces.
func TestOnlyANewAnnounceEndsAModeratorsImmunity(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 3)
	bridge := b.moveIn()
	for member := 1; member <= 3; member++ {
		b.announce(peer{member: member, hash: id20(1), event: "started"})
	}
	b.announce(peer{member: 1, hash: id20(1), event: "stopped"})
	b.await("SELECT active FROM history ORDER BY user_id", "0, 1, 1")
	b.exec("UPDATE history SET immune = 1; DELETE FROM lanternhold_stops; " + deleteStoppedPeers)
	b.await("SELECT MAX(updated_at) < NOW() FROM history", "1")
	b.restore(b.backUp(), bridge)
	b.announce(peer{member: 3, hash: id20(1), uploaded: 5})
	b.await("SELECT SUM(uploaded), COUNT(*) FROM peers", "5 3")
	b.await("SELECT immune FROM history ORDER BY user_id", "1, 1, 0")
}
