package faultsim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// playSmall runs a script on three idle nodes with one torrent shard.
func playSmall(t *testing.T, levels levelSwitch, seeds uint64, script func(*task)) {
	t.Helper()
	for seed := range seeds {
		w := newWorld(rand.New(rand.NewPCG(seed, 1)), shape{
			nodes: 3, layout: fsm.Layout{TorrentShards: 1, MemberShards: 1}, snapshotAfterBytes: 32 << 10, deadAfter: 30 * time.Second, upgrades: levels,
		}, flagOptions())
		err := w.direct(func(s *task) {
			s.require("the cluster has started", s.whole)
			s.sleep(4 * time.Second)
			script(s)
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// writesVote reports whether a node is writing a vote for a candidate.
func (n *node) writesVote(group fsm.Group, candidate *node) bool {
	return slices.ContainsFunc(recordsOf(n.process.writes), func(r replica.Record) bool {
		_, _, chosen, _ := r.Vote()
		return r.Group == group && chosen.Node() == candidate.id
	})
}

// flicker restarts a node before it would stand itself, until a condition holds or the time is up.
func (t *task) flicker(n *node, limit time.Duration, until func() bool) bool {
	for end, restartAt := t.now+limit, t.now; t.now < end; t.sleep(time.Millisecond) {
		if t.now >= restartAt {
			n.halt()
			n.start()
			restartAt = t.now + 250*time.Millisecond
		}
		if until() {
			return true
		}
	}
	return false
}

// A and B stand in one term, and B's disk holds its request back. The voter is killed while it writes its vote
// for A, and then gets that request. The seeds differ in how much of the write survives.
func TestAVoterThatIsKilledInMidVoteVotesOnce(t *testing.T) {
	t.Parallel()
	playSmall(t, levelSwitch{}, 16, func(s *task) {
		shard := s.layout.MemberGroups()[0]
		voter := s.leaderOf(shard)
		a, b := s.except(voter)[0], s.except(voter)[1]
		s.sever(true, a, b, voter)
		b.syncDelay, voter.syncDelay = 5*time.Second, 100*time.Millisecond
		voter.kill()
		s.sleep(2 * time.Second)
		s.expect(s.flicker(voter, outageMax, func() bool { return b.writesVote(shard, b) }), "B does not stand")
		s.sever(false, a, voter)
		s.expect(s.flicker(voter, outageMax, func() bool { return voter.writesVote(shard, a) }), "A gets no vote")
		s.sever(true, a, voter)
		voter.kill()
		b.syncDelay, voter.syncDelay = 0, 0
		s.flicker(voter, 6*time.Second, func() bool { return false })
		s.heal()
	})
}
