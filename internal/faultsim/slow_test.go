package faultsim

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// keepDoing runs rounds on several tasks, for a time.
func (t *task) keepDoing(tasks int, length time.Duration, round func(*task)) {
	end := t.now + length
	for range tasks {
		t.spawn(func(t *task) {
			for t.now < end {
				round(t)
			}
		})
	}
}

// A front end needs barriers to answer at all. The slow node here leads the
// directory at first, so the next leader has to find out where its log ends.
func TestBarriersDoNotWaitForTheLocalDisk(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, delay := range []time.Duration{450 * time.Millisecond, 2500 * time.Millisecond} {
		var worst time.Duration
		play(t, 3, 3, func(s *task) {
			slow := s.leaderOf(fsm.Directory)
			slow.syncDelay = delay
			s.keepDoing(20, 20*time.Second, (*task).addMember)
			for end := s.now + 20*time.Second; s.now < end; s.sleep(20 * time.Millisecond) {
				began := s.now
				_, err := s.via(slow).request(fsm.Directory, replica.Barrier, nil)
				worst = max(worst, s.now-began)
				s.expect(err == nil && worst < 250*time.Millisecond, "with syncs of %v a barrier took %v: %v", delay, worst, err)
			}
			s.expect(slow.status().Leads == 0, "the slow node still leads")
		})
		t.Logf("with syncs of %v the slowest barrier took %v of simulated time", delay, worst)
	}
}

// Every read makes a round of heartbeats, and Raft answers each by sending a
// follower that it is probing all that it has not acknowledged.
func TestReadsDoNotFloodASlowFollower(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	play(t, 3, 3, func(s *task) {
		group, member := s.layout.MemberGroup(1), s.anyMember()
		s.keepDoing(1, 20*time.Second, func(t *task) {
			filler := make([]byte, 4<<10)
			filler[0] = 1 // It is logged and refused. A code that no operation has would stop the replicas.
			_, _ = t.anywhere().Propose(group, filler)
			t.sleep(20 * time.Millisecond)
		})
		s.keepDoing(4, 20*time.Second, func(t *task) { _, _ = ledger.GetMember.Call(t.anywhere(), group, &member) })
		sentIn := func(length time.Duration) int {
			before := s.network.sentBytes
			s.sleep(length)
			return s.network.sentBytes - before
		}
		usual := sentIn(10 * time.Second)
		s.leaderOf(group).syncDelay = 2500 * time.Millisecond
		slowed := sentIn(10 * time.Second)
		s.expect(slowed < 10*usual, "the nodes sent %d bytes, against %d before", slowed, usual)
		t.Logf("the nodes sent %d bytes, against %d before", slowed, usual)
	})
}

func TestOneLongSyncMovesNoLeader(t *testing.T) {
	t.Parallel()
	play(t, 3, 3, func(s *task) {
		elections := s.total("elections_won")
		s.after(time.Second, func() { s.nodes[0].syncDelay = 400 * time.Millisecond })
		s.after(1100*time.Millisecond, func() { s.nodes[0].syncDelay = 0 })
		s.offer(5*time.Second, s.nodes...)
		s.expect(s.total("elections_won") == elections, "%d elections", s.total("elections_won")-elections)
	})
}

func TestLeadersDoNotReturnToASlowDisk(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	play(t, 3, 3, func(s *task) {
		slow := s.nodes[0]
		slow.syncDelay = 450 * time.Millisecond
		s.offer(8*time.Second, s.nodes...)
		s.nodes[1].syncDelay, s.nodes[2].syncDelay = 200*time.Millisecond, 200*time.Millisecond
		for range 10 {
			s.offer(time.Second, s.nodes...)
			s.expect(slow.status().Leads == 0, "the slowest node is %+v", slow.status())
		}
	})
}

func TestBrokenLinkHoldsAnnouncesForUnderTwoSeconds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	var worst time.Duration
	play(t, 3, 10, func(s *task) {
		s.after(s.between(time.Second, 2*time.Second), func() { s.network.cut[link{1, 2}], s.network.cut[link{2, 1}] = true, true })
		stream := s.offer(6*time.Second, s.nodes...)
		worst = max(worst, stream.percentile(100))
		s.expect(stream.refused == 0 && worst < 2*time.Second, "%d refused, and the slowest took %v", stream.refused, worst)
	})
	t.Logf("the slowest announce took %v of simulated time", worst)
}

// A candidate that stands again before its votes are synced makes them void.
func TestElectionsAllowForSlowDisks(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond, time.Second} {
		play(t, 4, 4, func(s *task) {
			for _, n := range s.nodes {
				n.syncDelay = sync
			}
			s.rebootAll()
			began := s.now
			s.require("the cluster is whole", s.whole)
			s.expect(s.now-began < 20*sync, "with syncs of %v it took %v", sync, s.now-began)
		})
	}
}
