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
