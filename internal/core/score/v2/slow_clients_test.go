package v2_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// slowSwarm has members announce only every 3 to 15 intervals, for four days. What a leecher reports was
// sent since its last announce by the next other peer to announce.
func (s *site) slowSwarm(random *rand.Rand, first model.MemberID) {
	const minutes = 4 * 24 * 60
	sw, peers := s.swarm(64*gB, false), make([]*client, 2+random.IntN(10))
	nextMinute, unclaimed := make([]int64, len(peers)), make([]int64, len(peers))
	for i := range peers {
		peers[i], nextMinute[i] = sw.start(first+model.MemberID(i), int64(i), sw.Size*int64(i%2)), 1+random.Int64N(440)
	}
	for now := range int64(minutes + 450) {
		for i, c := range peers {
			if nextMinute[i] != now {
				continue
			}
			var up, down int64
			for from := range unclaimed {
				if from != i {
					up, unclaimed[from] = up+unclaimed[from], 0
				}
			}
			if now < minutes {
				down = min(c.Left, random.Int64N(gB))
			}
			unclaimed[i], nextMinute[i] = unclaimed[i]+down, now+100+random.Int64N(340)
			c.announce(now*minute+int64(i), model.EventNone, c.Uploaded+up, c.Downloaded+down, c.Left-down)
		}
	}
}

func TestClientsThatAnnounceFarLessOftenThanAskedArePaid(t *testing.T) {
	const swarms = 40
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s, random := newSite(t), rand.New(rand.NewPCG(seed, 4))
			for i := range model.MemberID(swarms) {
				s.slowSwarm(random, 20*(1+i))
			}
			s.play()
			var uploaders int
			for member, r := range s.results {
				if r.Claimed > 0 {
					uploaders++
					s.wantCredit(member, 100, 100)
					s.wantStanding(member, judge.Good)
				}
			}
			if uploaders < swarms {
				t.Errorf("only %d members uploaded", uploaders)
			}
		})
	}
}
