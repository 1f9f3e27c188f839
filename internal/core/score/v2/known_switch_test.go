package v2

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// acrossTheSwitch adds member 1's claim, which spans version 1's two windows and ends just after them.
func acrossTheSwitch(t *testing.T, size int64, unrecorded bool, claims ...evidence.Claim) *history {
	t.Helper()
	h := newHistory(1, false)
	h.size, h.reports, h.unrecorded = size, nil, unrecorded
	h.claims = append(h.claims[:0], claims...)
	h.claims = append(h.claims, evidence.Claim{Member: 1, Period: during(0, 2), Uploaded: size, UpPercent: 100, Stopped: true})
	h.play(t, 2)
	return h
}

// Version 1's state does not say which claims a download has backed.
func TestKnownBugADownloadBacksClaimsOnBothSidesOfTheSwitchFromLevel1(t *testing.T) {
	const size = 1 << 30
	first := model.Period{FromMs: firstMs, ToMs: firstMs + windowMs}
	h := acrossTheSwitch(t, size, false,
		evidence.Claim{Member: 2, Period: first, Downloaded: size / 2, LeftBefore: size, LeftAfter: size / 2, DownPercent: 100},
		evidence.Claim{Member: 3, Period: first, Uploaded: size / 2, UpPercent: 100},
		evidence.Claim{Member: 4, Period: first, LeftBefore: size, DownPercent: 100})
	backed := h.backed[1] + h.backed[3]
	knownbug.Expect(t, backed <= size/2*103/100, "a download of 512 MiB backs %d", backed>>20)
}

// Version 1 forgets a leecher in the window after it finishes, so only its recorded windows have the report.
func TestKnownBugALateSeederLosesItsBackingAtASwitchWithoutHistory(t *testing.T) {
	const size = 1 << 30
	first := model.Period{FromMs: firstMs, ToMs: firstMs + windowMs}
	h := acrossTheSwitch(t, size, true, evidence.Claim{Member: 2, Period: first, Downloaded: size, LeftBefore: size, DownPercent: 100})
	knownbug.Expect(t, h.backed[1] == size, "a download of 1,024 MiB backs %d", h.backed[1]>>20)
}
