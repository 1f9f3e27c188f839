//go:build debian

package endtoend_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugAMemberThatIsDisabledAtTheMoveGetsNoOpeningBalance(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 2)
	b.exec("UPDATE users SET uploaded = 5000, group_id = 2 WHERE id = 2")
	b.moveIn()
	b.exec("UPDATE users SET group_id = 1 WHERE id = 2")
	b.awaitAPI("/v1/passkeys/"+passkey(2), `"id":2`)
	member, err := api.GetMember.Call(t.Context(), b.api, &api.MemberRef{ID: 2})
	must(t, err)
	knownbug.ExpectUnsized(t, member.OpeningUploaded == 5000, "its opening balance is %d", member.OpeningUploaded)
}

func TestKnownBugABridgeWithASlowClockRepeatsNoLostFreeleech(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	bridge := b.moveIn()
	b.download(1, 1, 0)
	file := b.backUp()
	b.exec("UPDATE torrents SET free = 100 WHERE id = 1")
	b.await("SELECT COUNT(*) FROM lanternhold_discounts", "1")
	bridge.kill()
	b.exec("UPDATE torrents SET free = 0 WHERE id = 1")
	b.exec("UPDATE lanternhold_marks SET value = value - 3600000 WHERE name = 'discounts_seen'") // as a clock that is an hour slow leaves it
	b.restoreCluster(file)
	b.moveIn()
	b.download(1, 1, 5000)
	b.awaitMember(1, func(m api.Member) bool { return m.Downloaded == 5000 })
	member, err := api.GetMember.Call(t.Context(), b.api, &api.MemberRef{ID: 1})
	must(t, err)
	knownbug.ExpectUnsized(t, member.Charged == 0, "a download across the lost freeleech is charged %d bytes", member.Charged)
}
