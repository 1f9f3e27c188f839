//go:build debian

package endtoend_test

import (
	"fmt"
	"testing"
)

func TestARestoreThatIsTriedAgainWithANewerBackupKeepsItsPeers(t *testing.T) {
	t.Parallel()
	const active = "SELECT active FROM peers ORDER BY user_id"
	b := newSmallSite(t, unit3dSite, 2)
	bridge := b.moveIn()
	b.announce(peer{member: 1, hash: id20(1), event: "started"})
	older := b.backUp()
	b.announce(peer{member: 2, hash: id20(1), event: "started"})
	newer := b.backUp()
	b.await(active, "1, 1")
	bridge.kill()
	b.restoreCluster(older)
	bridge = b.moveIn()
	b.await(active, "1, 0")
	b.restore(newer, bridge)
	b.await(active, "1, 1")
	b.requireAPI(fmt.Sprintf("/v1/torrents/%x/peers", id20(1)), `"seeding":2`)
}

func TestARestoresMoveAddsNoSnatch(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	bridge := b.moveIn()
	b.download(1, 1, 0)
	file := b.backUp()
	b.exec("UPDATE torrents SET free = 100 WHERE id = 1")
	b.download(1, 1, torrentBytes)
	b.await("SELECT times_completed FROM torrents WHERE id = 1", "1")
	bridge.kill()
	b.restoreCluster(file)
	b.moveIn()
	b.download(1, 1, torrentBytes)
	b.requireAPI(fmt.Sprintf("/v1/torrents/%x", id20(1)), `"snatches":1,`)

	b.command("policy", "site", "--moving-in=true") // the bridge ends a later move too
	b.awaitAPI("/v1/policy", `"moving_in":false`)
}
