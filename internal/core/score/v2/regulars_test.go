package v2_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

const seedboxes = 8

// releases has members 1 to seedboxes join each of 24 releases and do most of its uploading, beside 46 members who never
// return. Of those, inflaters claim 3 to 15 times what they send. The first tripling seedboxes claim three times that.
func (s *site) releases(inflaters, tripling int) {
	const size, strangers = 2 * gB, 46
	random, next := rand.New(rand.NewPCG(1, 2)), model.MemberID(100)
	for release := range int64(24) {
		sw, atMs := s.swarm(size, false), release*hour
		sw.upload(next, atMs, size)
		weights, sum := make([]float64, seedboxes+strangers), 0.0
		for i := range weights {
			if weights[i] = math.Exp(random.NormFloat64()); i < seedboxes {
				weights[i] = math.Exp(2.5 + random.NormFloat64()/2)
			}
			sum += weights[i]
		}
		for i, weight := range weights {
			member, factor, fromMs, takesMs := next+1+model.MemberID(i), 1.0, atMs+minute+random.Int64N(9*minute), 10*int64(minute)
			if i < seedboxes {
				member, fromMs, takesMs = model.MemberID(1+i), atMs+minute/2, 2*minute
			}
			if i < tripling {
				factor = 3
			} else if i >= seedboxes && i < seedboxes+inflaters {
				factor = 3 + 12*random.Float64()
			}
			claimed := int64(factor * weight / sum * float64(len(weights)-1) * size)
			sw.start(member, fromMs, size).announce(fromMs+takesMs, model.EventCompleted, claimed/10, size, 0).
				announce(fromMs+takesMs+30*minute, model.EventStopped, claimed, size, 0)
		}
		next += 100
	}
	s.play()
}

func (s *site) seedboxesCredited() (percent float64) {
	var credited, claimed int64
	for box := range model.MemberID(seedboxes) {
		credited, claimed = credited+s.results[1+box].Credited, claimed+s.results[1+box].Claimed
	}
	return 100 * float64(credited) / float64(claimed)
}

func TestRegularsDoNotBearTheGapsOfStrangers(t *testing.T) {
	for name, c := range map[string]struct {
		inflaters int
		least     float64
	}{"two inflaters": {2, 98}, "six": {6, 70}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.releases(c.inflaters, 0)
			for box := range model.MemberID(seedboxes) {
				s.wantStanding(1+box, judge.Good)
			}
			if got := s.seedboxesCredited(); got < c.least {
				t.Errorf("%.1f%% of their upload is credited", got)
			}
		})
	}
}

func TestRegularsThatInflateTogetherStillBearTheirOwnGaps(t *testing.T) {
	s := newSite(t)
	s.releases(0, seedboxes)
	for box := range model.MemberID(seedboxes) {
		s.wantStanding(1+box, judge.Suspect)
	}
	if got := s.seedboxesCredited(); got > 40 { // a third is true
		t.Errorf("%.1f%% of their claims is credited", got)
	}
}

// No release balances and no witness comes, so the seedboxes never earn a record, and the inflaters' claims are of their size.
func TestKnownBugRegularsBesideInflatersInEveryReleaseAreShorted(t *testing.T) {
	s := newSite(t)
	s.releases(6, 0)
	got := s.seedboxesCredited()
	knownbug.Expect(t, got, knownbug.Bound[float64]{Right: 95, Worst: 70}, "%.1f%% of their upload is credited", got)
}

// It always comes with the honest regulars, so no gap tells it from them. Strangers claim enough to make up each, so all are spared.
func TestKnownBugARegularThatInflatesAloneShortsTheOthers(t *testing.T) {
	s := newSite(t)
	s.releases(0, 1)
	var credited, claimed int64
	for member, r := range s.results {
		if member != 1 {
			credited, claimed = credited+r.Credited, claimed+r.Claimed
		}
	}
	got := 100 * float64(credited) / float64(claimed)
	knownbug.Expect(t, got, knownbug.Bound[float64]{Right: 99, Worst: 88}, "%.1f%% of the honest upload is credited", got)
}
