package replica

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

func TestALeaderWithLittleRoomRecoversWithinSeconds(t *testing.T) {
	s := squeezed(t)
	got, offered := s.offer(time.Second, s.followers()...)
	s.offer(time.Second, s.followers()...)
	if got.served < offered*95/100 {
		t.Errorf("10 s after the links had widened, %d of %d announces were acknowledged within a second or two", got.served, offered)
	}
}

// The first move helped, so the link that was full no longer speaks against a second.
func TestANarrowLeaderGivesWayAfterAnotherLinkWasFull(t *testing.T) {
	s, justCarries := shedStorm(t)
	first, wide := s.leader, s.byteTime[s.leader]
	s.byteTime[first] = justCarries * 7 / 5
	if s.offer(10*time.Second, s.followers()...); first.Leads(shard) {
		t.Fatal("the first narrow leader did not give way")
	}
	s.byteTime[first] = wide
	s.leader, s.follower = s.roles()
	s.offer(5*time.Second, s.followers()...)
	s.byteTime[s.leader] = justCarries * 7 / 5
	s.offer(10*time.Second, s.followers()...)
	got, offered := s.offer(10*time.Second, s.followers()...)
	if got.served < offered*9/10 {
		t.Errorf("10 s after the second leader's link alone had narrowed, %d of %d announces were acknowledged", got.served, offered)
	}
}

// The announces that it answered before it was choked must not excuse its backlog.
func TestAStormsChokedLeaderIsFoundAtOnce(t *testing.T) {
	s := newStorm(t, stormByteTime/10)
	s.offer(5*time.Second, s.followers()...)
	s.byteTime[s.leader] = 5 * stormByteTime
	const step, searched = 250 * time.Millisecond, 5 * time.Second
	var took time.Duration
	for ; !s.follower.health.Sick(s.leader.config.Self) && took < searched; took += step {
		s.offer(step, s.followers()...)
	}
	if took > 1500*time.Millisecond {
		t.Errorf("it is found sick after %v", took)
	}
}

// shareInbound has all frames to one node wait in one queue, in place of their senders'.
func (s *storm) shareInbound(receiver *testNode, byteTime *time.Duration) {
	var busyUntil time.Duration
	for _, n := range s.nodes {
		outbound := n.queue
		n.queue = func(to roster.NodeID, bytes int, deliver func()) {
			if to != receiver.config.Self {
				outbound(to, bytes, deliver)
				return
			}
			busyUntil = max(busyUntil, s.now) + time.Duration(bytes)**byteTime
			step := busyUntil/s.step + 1
			s.arrivals[step] = append(s.arrivals[step], deliver)
		}
	}
}

// The entries that it has missed could fill its link, and the answers to its announces must not wait behind them.
func TestAFollowerThatCatchesUpOnANarrowLinkStillAcknowledges(t *testing.T) {
	s, byteTime := newStorm(t, stormByteTime/10), stormByteTime
	s.shareInbound(s.follower, &byteTime)
	if got, offered := s.offer(5*time.Second, s.followers()...); got.served < offered*9/10 {
		t.Fatalf("the link carries only %d of %d announces", got.served, offered)
	}
	for _, byteTime = range []time.Duration{6 * stormByteTime, stormByteTime} {
		s.offer(15*time.Second, s.followers()...)
	}
	got, offered := s.offer(10*time.Second, s.followers()...)
	if got.served < offered*9/10 {
		t.Errorf("15 s after one follower's link had widened, %d of both followers' %d announces were acknowledged", got.served, offered)
	}
}

// fallenBehind returns a storm whose leader has deferred seconds of entries for one follower, and the other follower.
func fallenBehind(t *testing.T) (s *storm, other *testNode, inboundByteTime *time.Duration) {
	s, inboundByteTime = newStorm(t, stormByteTime/10), new(6*stormByteTime)
	s.shareInbound(s.follower, inboundByteTime)
	if s.offer(15*time.Second, s.leader); len(s.leader.replica().lead.deferred) != 1 {
		t.Fatal("nothing was deferred")
	}
	return s, s.followers()[0], inboundByteTime
}

func TestTheLowestLaneCatchesUpDuringAStorm(t *testing.T) {
	s, _, inboundByteTime := fallenBehind(t)
	*inboundByteTime = stormByteTime / 2
	got, offered := s.offer(10*time.Second, s.followers()...)
	if behind := s.leader.replica().behind(); len(behind) > 0 || got.served < offered*9/10 {
		t.Errorf("%v are behind, and %d of %d announces were acknowledged", behind, got.served, offered)
	}
}

func TestDeferredEntriesLeaveAtOnceWhenAMajorityNeedsThem(t *testing.T) {
	s, other, inboundByteTime := fallenBehind(t)
	*inboundByteTime = stormByteTime / 100
	other.queue = func(roster.NodeID, int, func()) {}
	got, offered := s.offer(tickInterval, s.leader)
	if s.offer(700*time.Millisecond, s.leader); got.served != offered {
		t.Errorf("%d of %d announces were acknowledged", got.served, offered)
	}
}

// Had they been sent on its return, the follower would have taken them for the rest of the log, and loaded its own snapshot.
func TestDeferredEntriesAreDroppedOnceASnapshotMustFollowThem(t *testing.T) {
	s := newStorm(t, stormByteTime/10)
	away, leader := s.follower, s.leader.replica()
	sends, receives := away.queue, s.leader.queue
	away.queue = func(roster.NodeID, int, func()) {}
	s.leader.queue = func(to roster.NodeID, bytes int, deliver func()) {
		if to != away.config.Self {
			receives(to, bytes, deliver)
		}
	}
	if s.offer(15*time.Second, s.leader); len(leader.lead.deferred) != 1 {
		t.Fatal("nothing was deferred")
	}
	usualBytes := s.leader.config.SnapshotAfterBytes
	s.leader.config.SnapshotAfterBytes = 1 << 10 // so that the snapshot leaves no tail for the follower
	s.leader.SnapshotSoon(shard)
	if s.offer(time.Second, s.leader); len(leader.lead.deferred) > 0 {
		t.Error("entries wait that the log no longer continues")
	}
	away.queue, s.leader.queue, s.leader.config.SnapshotAfterBytes = sends, receives, usualBytes
	if s.offer(3*time.Second, s.leader); away.counters[snapshotsInstalled] == 0 || len(leader.behind()) > 0 {
		t.Errorf("the follower took %d snapshots, and %v are behind", away.counters[snapshotsInstalled], leader.behind())
	}
}

// The link has room for the storm with one copy of each entry, and not with two.
func TestAFullLinkDoesNotLeaveAFollowerEverFurtherBehind(t *testing.T) {
	s, justCarries := shedStorm(t)
	for _, n := range s.nodes {
		s.byteTime[n] = justCarries * 7 / 5
	}
	for round := range 12 {
		owed := s.leader.replica().log.last().Index
		s.offer(5*time.Second, s.nodes...)
		for _, n := range s.nodes {
			if last := n.replica().log.last().Index; last < owed {
				t.Errorf("in round %d, node %d lacks %d entries that are 5 s old", round, n.config.Self, owed-last)
			}
			if n.Leads(shard) {
				s.leader = n
			}
		}
	}
}
