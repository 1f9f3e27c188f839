package isolation_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/isolation"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const lacked = 1 << 30

func interval(open bool, claimed int64, leecher int) []evidence.Trial {
	return []evidence.Trial{{Kind: model.AuditIsolation, Shown: open, Claimed: claimed, Received: lacked, Leechers: []model.MemberID{model.MemberID(leecher)}}}
}

func TestOnlyAnExcessWithNewLeechersIsABet(t *testing.T) {
	var r isolation.Record
	r.Observe(interval(true, lacked, 1))
	r.Observe(interval(false, lacked/20, 1))
	if s := r.Summary(); s != nil {
		t.Fatalf("claims that the draw explains give %+v", s)
	}
	for _, leecher := range []int{1, 2, 2, 3} {
		r.Observe(interval(true, 2*lacked, leecher))
	}
	r.Observe(interval(false, lacked/10, 4))
	if s := r.Summary(); s.Open != 3 || s.Closed != 1 || len(s.Leechers) != 4 || math.Abs(s.Confidence-(1-1/(3.1*3.1*3.1))) > 0.005 {
		t.Errorf("got %+v", s)
	}
}

// The member serves a great deal to outside peers in some intervals, and all that the leechers lack when open.
func TestOutsidePeersKeepTheStatedConfidence(t *testing.T) {
	const members = 2000
	random, passed := rand.New(rand.NewPCG(1, 1)), 0
	for range members {
		var r isolation.Record
		for leecher := range 60 {
			open, claimed := random.IntN(100) < evidence.IsolationOpenPercent, random.Int64N(2)*lacked/2
			if open {
				claimed += lacked
			}
			r.Observe(interval(open, claimed, leecher))
		}
		if s := r.Summary(); s.Confidence >= 0.95 {
			passed++
		}
	}
	if passed == 0 || passed > members/20 {
		t.Errorf("%d of %d pass 0.95", passed, members)
	}
}
