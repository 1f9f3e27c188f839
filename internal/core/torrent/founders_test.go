package torrent_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// A storm's first 128 members may all have met before they were given neighbours.
func TestKnownBugAFoundersTrialIgnoresOtherFounders(t *testing.T) {
	const slow = 1
	for first, want := range map[int]bool{2: true, 129: false} {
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
		s.says(member, 0, 4096+16384)
		s.pass(4 * stormIntervalMs)
		var disturbed []bool
		for _, in := range s.finalize() {
			for _, trial := range in.Trials {
				disturbed = append(disturbed, trial.Disturbed && trial.Claimed > 0)
			}
		}
		switch {
		case want && len(disturbed) == 1:
			knownbug.Expect(t, disturbed[0], "a founder's trial is not marked as disturbed, although another founder leeches")
		case !slices.Equal(disturbed, []bool{false}):
			t.Errorf("the trials of member %d are disturbed: %v", member, disturbed)
		}
	}
}
