package v2

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// An overloaded tracker refuses announces, so honest claims come many intervals late, and in any order. Held bytes
// make a member suspect only if nothing explains them, so member 1 must have none such after any window.
func TestLateAnnouncesLeaveNoHonestBytesUnexplained(t *testing.T) {
	const size, step = 1 << 30, 50 << 20
	up := func(member model.MemberID, from, to, steps int64) evidence.Claim {
		return evidence.Claim{Member: member, Period: during(from, to), Uploaded: steps * step, UpPercent: 100}
	}
	down := func(member model.MemberID, from, to, before, bytes int64) evidence.Claim {
		return evidence.Claim{Member: member, Period: during(from, to), Downloaded: bytes, LeftBefore: size - before, LeftAfter: size - before - bytes, DownPercent: 100}
	}
	for name, claims := range map[string][]evidence.Claim{
		"its leecher's report is seen before a window enters it": {
			down(2, -1, 0, 0, 1<<20), up(1, 0, 3, 3), up(1, 3, 6, 3), up(1, 6, 7, 1), up(1, 7, 8, 1), down(2, 0, 9, 1<<20, 8*step),
		},
		"an earlier claim takes the only download that can back it": {
			down(1, -1, 0, 0, 1<<20), down(2, -1, 0, 0, 1<<20), up(3, 0, 5, 4), down(2, 0, 8, 1<<20, 4*step), down(1, 0, 9, 1<<20, 4*step), up(1, 0, 9, 4),
		},
	} {
		h := &history{size: size, claims: claims}
		var unexplained int64
		for _, f := range h.follow(t, 30, func(_ int64, in *evidence.Inputs) {
			for _, c := range claims {
				if c.Downloaded > 0 && c.FromMs <= in.Window.ToMs && c.ToMs > in.Window.ToMs+in.Policy.DueAfterMs() {
					in.Silent = append(in.Silent, evidence.Silent{Member: c.Member, LastAtMs: c.FromMs, Left: c.LeftBefore})
				}
			}
		}) {
			if unexplained += f.Claimed - f.Backed - f.Released - f.Explained; unexplained > 0 {
				t.Errorf("%s: after window %d, %d MiB are unexplained", name, (f.WindowStartMs-firstMs)/windowMs, unexplained>>20)
			}
		}
	}
}
