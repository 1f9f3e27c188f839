package ledger

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/exact"
)

func TestALikelyCheatsAllowanceWaitsUntilItsRecordRecovers(t *testing.T) {
	f := start(t)
	f.claim(1, 100*mebibyte, 100*mebibyte)
	doubt, recovery := f.finding(1, mebibyte, 0), f.finding(1, 0, 0)
	doubt.Excused = mebibyte
	for i := range doubt.BeliefUpdate.Revised {
		doubt.BeliefUpdate.Revised[i], recovery.BeliefUpdate.Revised[i] = 10*exact.One, -10*exact.One
	}
	f.deliverFinding(doubt)
	if held := new(call(f, GetMember, 1)).JudgedHeld(); held != mebibyte {
		t.Errorf("of a likely cheat's excused MiB, %d bytes are held", held)
	}
	f.deliverFinding(recovery)
	if held := new(call(f, GetMember, 1)).JudgedHeld(); held != 0 {
		t.Errorf("%d bytes stay held once the doubt is withdrawn", held)
	}
	f.checkHistory()
}
