package ledger

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Level 4 gives the allowance to the claim that is delivered first. Replicas of the last release must get the same from the same log.
func TestKnownBugWhatAnEarlierLevelPaidWronglyStaysPaid(t *testing.T) {
	const bytes = 100 * mebibyte
	awarded := func(founding model.Policy) int64 {
		f := startWith(t, founding)
		f.claim(1, 10*bytes, 10*bytes)
		findings := []evidence.Finding{f.finding(1, bytes, 0), f.finding(1, bytes, 0)}
		for i, multiplier := range []int64{3, 1} {
			findings[i].InfoHash, findings[i].Weighted, findings[i].Excused = model.InfoHash{byte(multiplier)}, multiplier*bytes, bytes
		}
		if founding.Follows(model.OrderedFindings) {
			f.enqueue(findings...)
			f.judgeTurn()
		} else {
			f.deliverFinding(findings[0])
			f.deliverFinding(findings[1])
		}
		f.revise(func(p *model.Policy) { p.Level = model.LevelMax })
		f.tend()
		return call(f, GetMember, 1).Awarded
	}
	excess := awarded(model.FourthLevelPolicy(windowMs, windowMs)) - awarded(model.DefaultPolicy(windowMs, windowMs))
	knownbug.Expect(t, excess, knownbug.Bound[int64]{Right: 0, Worst: 2 * bytes}, "after the switch, the member keeps %d bytes too many", excess)
}

func TestKnownBugReplayBelievesThePricesOfLevel4(t *testing.T) {
	f := startWith(t, model.FourthLevelPolicy(windowMs, windowMs))
	f.holdOn(1, 100*mebibyte, 1)
	knownbug.ExpectUnsized(t, f.replayFindsAWrongPrice(), "replay finds no difference")
}
