//go:build debian

package endtoend_test

import (
	"testing"
)

func TestAMemberThatIsDisabledAtTheMoveGetsItsOpeningBalanceWhenItReturns(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 2)
	b.exec("UPDATE users SET uploaded = 5000, downloaded = 70, group_id = 2 WHERE id = 2")
	bridge := b.moveIn()
	file := b.backUp()
	b.exec("UPDATE users SET group_id = 1, uploaded = 6000 WHERE id = 2")
	b.awaitAPI("/v1/members/2", `"opening_uploaded":5000,"opening_downloaded":70`)
	b.restore(file, bridge)
	b.awaitAPI("/v1/members/2", `"opening_uploaded":5000,"opening_downloaded":70`)
}
