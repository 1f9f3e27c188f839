package frontend

import "testing"

func TestOnlyLastingRefusalsAreAnOverloadAndItIsKeptUntilItIsNoted(t *testing.T) {
	var o overload
	for _, step := range []struct {
		atSec, notedSec int64
		refused         bool
		wantFromSec     int64 // or zero if nothing is due
	}{
		{100, 0, true, 0},
		{105, 0, true, 0},
		{115, 0, true, 0},
		{120, 0, true, 0},
		{125, 0, true, 114},
		{150, 0, false, 114},
		{151, 0, true, 114},
		{152, 151, false, 0},
		{153, 151, true, 114},
		{170, 153, true, 0},
	} {
		o.notedMs.Store(1000 * step.notedSec)
		if spell, due := o.look(step.refused, 1000*step.atSec, 10_000); due != (step.wantFromSec != 0) || due && spell.FromMs != 1000*step.wantFromSec {
			t.Errorf("%+v: got %+v and %v", step, spell, due)
		}
	}
}
