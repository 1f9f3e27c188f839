package v2

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Ten leechers finish in version 1's first window. A seeder claims all of it after the switch.
func TestOnlyReportedDownloadsOutlastTheSwitch(t *testing.T) {
	const size, leechers = 1 << 30, 10
	for _, c := range []struct{ reporting, oldWindows, want int64 }{
		{0, 1, 0}, {0, 2, 0}, {0, 8, 0}, {4, 1, 4}, {leechers, 1, leechers},
	} {
		h := newHistory(1, false)
		h.size, h.claims, h.reports = size, nil, nil
		for n := range int64(leechers) {
			claim := evidence.Claim{Member: model.MemberID(2 + n), Period: model.Period{FromMs: firstMs, ToMs: firstMs + windowMs}, LeftBefore: size, DownPercent: 100}
			if n < c.reporting {
				claim.Downloaded = size
			}
			h.claims = append(h.claims, claim)
		}
		span := model.Period{FromMs: firstMs, ToMs: firstMs + c.oldWindows*windowMs + 1000}
		h.claims = append(h.claims, evidence.Claim{Member: 1, Period: span, Uploaded: max(1, c.want) * size, UpPercent: 100})
		h.play(t, c.oldWindows)
		if got := h.backed[1]; got != c.want*size {
			t.Errorf("%+v: %d MiB are backed", c, got>>20)
		}
	}
}

func TestTheReportsOfSomeLeechersDoNotCarryTheOthersOverTheSwitch(t *testing.T) {
	const size = 1 << 30
	for _, oldWindows := range []int64{1, 2, 3} {
		h := newHistory(1, false)
		h.size, h.claims, h.reports = size, nil, nil
		for n := range model.MemberID(10) {
			h.claims = append(h.claims, evidence.Claim{Member: 3 + n, Period: model.Period{FromMs: firstMs, ToMs: firstMs + windowMs}, LeftBefore: size, DownPercent: 100})
		}
		last := model.Period{FromMs: firstMs, ToMs: firstMs + oldWindows*windowMs}
		h.claims = append(h.claims,
			evidence.Claim{Member: 2, Period: last, Downloaded: size, LeftBefore: size, DownPercent: 100},
			evidence.Claim{Member: 1, Period: model.Period{FromMs: firstMs, ToMs: last.ToMs + 1000}, Uploaded: 11 * size, UpPercent: 100})
		h.play(t, oldWindows)
		if got := h.backed[1]; got > size+size/10 {
			t.Errorf("after %d old windows one copy backs %d MiB", oldWindows, got>>20)
		}
	}
}

func TestAReleaseSaysSinceWhenItsBytesWereHeld(t *testing.T) {
	const size = 1 << 30
	h := &history{size: size, claims: []evidence.Claim{
		{Member: 1, Period: model.Period{FromMs: firstMs + windowMs, ToMs: firstMs + windowMs + 1000}, Uploaded: size, UpPercent: 200},
		{Member: 2, Period: model.Period{FromMs: firstMs, ToMs: firstMs + 6*windowMs}, Downloaded: size, DownPercent: 100},
	}}
	var result evidence.Result
	var released, weighted int64
	for n := range int64(12) {
		in := h.inputs(n, result.ScorerState)
		in.Priors = []evidence.Prior{{Member: 1}}
		result = mustScore(t, in)
		for _, f := range result.Findings {
			for _, part := range f.Releases {
				released, weighted = released+part.Bytes, weighted+part.Weighted
				if heldMs := f.WindowStartMs - part.AgeMs; heldMs != firstMs+windowMs {
					t.Errorf("window %d releases bytes of window %d", n, (heldMs-firstMs)/windowMs)
				}
			}
		}
	}
	if released != size || weighted != 2*size {
		t.Errorf("%d bytes are released, worth %d", released, weighted)
	}
}
