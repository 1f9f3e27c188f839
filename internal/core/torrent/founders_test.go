package torrent_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// triedBesideASlowFounder gives a trial to the first member from a number on that is no neighbour of a founder
// that leeches. It returns whether each of its trials is marked as disturbed.
func triedBesideASlowFounder(t *testing.T, first int, excess int64) (disturbed []bool) {
	const slow = 1
	s := newStorm(newRig(t, stormIntervalMs))
	neighbours, member := s.shown(slow, terms.Size), first
	for slices.Contains(neighbours, addrOf(member)) {
		member++
	}
	for range 4 {
		s.pass(stormIntervalMs / 6)
		for other := 2; other <= stormMembers; other++ {
			s.says(other, 0, 0)
		}
	}
	call(s.rig, torrent.Assign, torrent.Assignments{{
		ID: 1, Kind: model.AuditTrial, InfoHash: hashOf(1), Member: model.MemberID(member), Host: 7, Witness: "w", Shown: true, Number: 1, TakeBytes: 4096,
		Period: model.Period{FromMs: s.nowMs, ToMs: s.nowMs + stormIntervalMs},
	}})
	s.says(member, 0, 0)
	call(s.rig, torrent.Witness, torrent.WitnessEvents{{
		Host: 7, Witness: "w", InfoHash: hashOf(1), Trial: &model.TrialReport{Assignment: 1, Final: true, Requested: true, Dialled: true},
	}})
	s.pass(1000)
	s.restart()
	s.says(member, 0, 4096+excess)
	s.pass(4 * stormIntervalMs)
	for _, in := range s.finalize() {
		for _, trial := range in.Trials {
			disturbed = append(disturbed, trial.Disturbed && trial.Claimed > 0)
		}
	}
	return disturbed
}

// A storm's first 128 members may all have met before they were given neighbours.
func TestAFounderThatLeechesDisturbsTheTrialsOfFoundersThatClaimABlock(t *testing.T) {
	for _, c := range []struct {
		first  int
		excess int64
		want   bool
	}{{2, 16384, true}, {2, 4096, false}, {129, 16384, false}} {
		if disturbed := triedBesideASlowFounder(t, c.first, c.excess); !slices.Equal(disturbed, []bool{c.want}) {
			t.Errorf("with an excess of %d, the trials of a member from %d on are disturbed: %v", c.excess, c.first, disturbed)
		}
	}
}
