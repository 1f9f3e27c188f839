package v2

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	v1 "github.com/lanternhold/lanternhold/internal/core/frozen/score/v1"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/downloads"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/payment"
)

// level3Stages replays the windows of feature levels 2 and 3.
func level3Stages() stages {
	return stages{
		convert: (*state).keepLikelyDownloads,
		notePresence: func(s *scorer, _ *windowEvents, fresh bool) {
			if fresh {
				s.markFirstSeeder()
			}
		},
		notePieces:  func(*scorer) {},
		showedData:  func(_ *scorer, _ *assessment, e *entry) bool { return e.sendsGoodData() },
		afterRivals: func(_ *scorer, _ *assessment, _ *entry, drawn int64) int64 { return drawn },
		weigh:       (*scorer).weigh,
		shares:      func(_ *scorer, a *assessment) []payment.Share { return a.shares() },
		displaced:   func(*scorer, *assessment, *entry) int64 { return 0 },
		overdue:     func(*scorer, *period) float64 { return 0 },

		unaskedMakeTheGap: func(*assessment) bool { return false },
	}
}

// keepLikelyDownloads keeps what the state alone makes likely, or what is unused of the earlier downloads if that is more.
func (s *state) keepLikelyDownloads(old *v1.State, earlier *evidence.EarlierDownloads) {
	_, likely := s.reportedByState(old)
	unused, more := s.unusedOf(earlier, s.openSurplus(), likely)
	s.keepOnly(s.openSurplus(), unused, more)
}

// markFirstSeeder finds, in a swarm's first period, the only seeder that was there before
// the first leecher. Every piece came from it.
func (s *scorer) markFirstSeeder() {
	firstLeecherMs := int64(math.MaxInt64)
	for i := range s.downloads.Active {
		if d := &s.downloads.Active[i]; d.FromMs != 0 {
			firstLeecherMs = min(firstLeecherMs, d.FromMs)
		}
	}
	var first model.MemberID
	for _, claims := range [][]evidence.Claim{s.in.Claims, s.in.Later} {
		for i := range claims {
			c := &claims[i]
			if c.Uploaded <= 0 || c.FromMs > firstLeecherMs || downloads.Concerns(c) || c.Member == first {
				continue
			}
			if first != 0 {
				return
			}
			first = c.Member
		}
	}
	if a := bymember.Find(s.open.accounts, first); a != nil && len(s.downloads.Active) >= crowdMin {
		a.firstSeeder = true
	}
}
