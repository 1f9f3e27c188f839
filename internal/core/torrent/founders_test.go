package torrent_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// triedBesideASlowFounder gives a trial to the first member from a number on that is no neighbour of a founder
// that leeches. It returns that trial.
func triedBesideASlowFounder(t *testing.T, first int, excess int64) evidence.Trial {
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
	var trials []evidence.Trial
	for _, in := range s.finalize() {
		trials = append(trials, in.Trials...)
	}
	if len(trials) != 1 || trials[0].Claimed == 0 {
		t.Fatalf("its trials are %+v", trials)
	}
	return trials[0]
}

// A storm's first 128 members may all have met before they were given neighbours.
func TestAFounderThatLeechesDisturbsTheTrialsOfFoundersThatClaimABlock(t *testing.T) {
	for _, c := range []struct {
		first  int
		excess int64
		want   bool
	}{{2, 16384, true}, {2, 4096, false}, {129, 16384, false}} {
		if trial := triedBesideASlowFounder(t, c.first, c.excess); trial.Disturbed != c.want {
			t.Errorf("with an excess of %d, the trial of a member from %d on is %+v", c.excess, c.first, trial)
		}
	}
}

// The excess is the tail of a block for the slow founder. Most of a tripler's are as small. The trial is
// given to the judge as often as its bets allow, with claims that a storm holds, and beside that of a member who is no founder.
func TestAFoundersPartOfABlockDoesNotPassForInflation(t *testing.T) {
	for first, want := range map[int]judge.Standing{2: judge.Good, 129: judge.Suspect} {
		policy, trial := model.DefaultPolicy(stormIntervalMs, stormIntervalMs), triedBesideASlowFounder(t, first, 4096)
		var record judge.Record
		record.Upgrade(&policy)
		for n := range int64(6) {
			trial.Number, trial.Host = uint64(1+n), model.HostID(1+n)
			record.Claim(1 << 30)
			record.Apply(&evidence.Finding{
				Version: evidence.Version2, InfoHash: hashOf(1), WindowStartMs: n * stormIntervalMs, Claimed: 1 << 30, Hold: evidence.HoldStorm, Trials: []evidence.Trial{trial},
			}, conviction.PasskeyUse{Numbered: trial.Number}, &policy, n*stormIntervalMs)
		}
		if ratio := record.Evidence(&policy).BackedRatio; record.Standing != want || ratio > 0.7 {
			t.Errorf("a member from %d on is %v, and its claims are paid as if %.2f of them were true", first, record.Standing, ratio)
		}
	}
}
