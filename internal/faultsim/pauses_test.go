package faultsim

import (
	"testing"
	"time"
)

const (
	ownPauseMax    = 600 * time.Millisecond
	sharedPauseMax = 5 * time.Second // as when the nodes share a machine
)

// starve pauses some nodes, and returns soon after they run again.
func (t *task) starve(length time.Duration, nodes ...*node) {
	for _, n := range nodes {
		n.process.paused = true
		t.after(length+t.between(0, 100*time.Millisecond), n.process.resume)
	}
	t.sleep(length + 300*time.Millisecond)
}

// Chance may pause one node so much more than the others that it is rightly found sick. It then hands its shards over.
func TestStarvedNodesHoldNoElection(t *testing.T) {
	t.Parallel()
	const ownPausesMin = 4
	play(t, 3, 3, func(s *task) {
		elections, handovers := s.total("elections_won"), s.total("handovers")
		ownPauses := map[*node]int{}
		for range 40 {
			if n, length := pick(s.world, s.nodes), s.between(0, ownPauseMax); s.chance(30) {
				s.starve(s.between(0, sharedPauseMax), s.nodes...)
			} else {
				ownPauses[n]++
				s.starve(length, n)
			}
			for _, n := range s.nodes {
				s.expect(n.status().Sickness == nil || ownPauses[n] >= ownPausesMin, "node %d is sick after %d pauses", n.id, ownPauses[n])
			}
			held := s.total("elections_won") - elections
			if s.total("nodes_found_sick") > 0 {
				held -= min(held, s.total("handovers")-handovers)
			}
			s.expect(held == 0, "%d elections", held)
		}
	})
}

func TestNodesThatAreStarvedAlikeKeepTheirShards(t *testing.T) {
	t.Parallel()
	play(t, 3, 3, func(s *task) {
		elections := s.total("elections_won")
		for range 14 {
			length := s.between(0, ownPauseMax)
			for _, n := range s.nodes {
				s.starve(length, n)
				if s.chance(30) {
					s.starve(s.between(0, sharedPauseMax), s.nodes...)
				}
			}
		}
		s.expect(s.total("elections_won") == elections, "%d elections", s.total("elections_won")-elections)
	})
}

func TestOnePauseAmongSharedOnesMakesNoNodeSick(t *testing.T) {
	t.Parallel()
	play(t, 3, 8, func(s *task) {
		for _, n := range s.nodes {
			s.starve(ownPauseMax, n)
			for range 3 {
				s.sleep(1200 * time.Millisecond)
				s.starve(time.Second, s.nodes...)
			}
			s.sleep(10 * time.Second)
		}
		s.expect(s.total("nodes_found_sick") == 0, "a node was found sick")
	})
}
