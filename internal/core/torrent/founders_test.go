package torrent_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// A storm's first 128 members may all have met before they were given neighbours.
func TestAFounderThatLeechesDisturbsTheTrialsOfFoundersThatClaimABlock(t *testing.T) {
	const slow = 1
	for _, c := range []struct {
		first  int
		excess int64
		want   bool
	}{{2, 16384, true}, {2, 4096, false}, {129, 16384, false}} {
		s := newStorm(newRig(t, stormIntervalMs))
		neighbours, member := s.shown(slow, terms.Size), c.first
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
		s.says(member, 0, 4096+c.excess)
		s.pass(4 * stormIntervalMs)
		var disturbed []bool
		for _, in := range s.finalize() {
			for _, trial := range in.Trials {
				disturbed = append(disturbed, trial.Disturbed && trial.Claimed > 0)
			}
		}
		if !slices.Equal(disturbed, []bool{c.want}) {
			t.Errorf("with an excess of %d, the trials of member %d are disturbed: %v", c.excess, member, disturbed)
		}
	}
}
