package bridge

import "testing"

func TestCreditedUploadIsGivenOnceAcrossRepeatsAndNewZeros(t *testing.T) {
	var stored []byte
	var sinceMs int64
	for i, step := range []struct{ sinceMs, rise, total, want int64 }{
		{1, 10, 10, 10}, {1, 5, 15, 5},
		{1, 5, 15, 0}, {1, 3, 13, 0}, {1, 7, 20, 5}, // a restored cluster repeats and recounts
		{1, 1, 30, 10}, // after a gap
		{100, 4, 4, 4},
	} {
		g := given{sinceMs: sinceMs}
		if i > 0 && g.decode(stored) != nil {
			t.Fatalf("step %d cannot read %x", i, stored)
		}
		transfer := Transfer{AtMs: step.sinceMs, Credited: step.rise, PairTotals: &PairTotals{SinceMs: step.sinceMs, Credited: step.total}}
		if err := g.take(&transfer, rise{}, 0); err != nil || transfer.Credited != step.want {
			t.Errorf("step %d gives %d, %v, and not %d", i, transfer.Credited, err, step.want)
		}
		stored, sinceMs = g.encode(), g.sinceMs
	}
	if err := new(given).decode(stored[:len(stored)-1]); err != nil {
		t.Errorf("a row of an earlier release gives %v", err)
	}
}
