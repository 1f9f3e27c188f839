package replica

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugALeaderWithLittleRoomRecoversSlowly(t *testing.T) {
	s := squeezed(t)
	got, offered := s.offer(time.Second, s.followers()...)
	s.offer(time.Second, s.followers()...)
	knownbug.Expect(t, got.served, knownbug.Bound[int]{Right: offered * 95 / 100, Worst: offered * 70 / 100}, "10 s after the links had widened, %d of %d announces were acknowledged within a second or two", got.served, offered)
}

// A link that has been full speaks against moving a load there, although it may have room again.
func TestKnownBugANarrowLeaderKeepsItsStormAfterAnotherLinkWasFull(t *testing.T) {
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
	knownbug.Expect(t, got.served, knownbug.Bound[int]{Right: offered * 9 / 10, Worst: offered * 65 / 100}, "10 s after the second leader's link alone had narrowed, %d of %d announces were acknowledged", got.served, offered)
}

// The announces that it answered before it was choked excuse its backlog, for up to two seconds.
func TestKnownBugAStormsChokedLeaderIsFoundLate(t *testing.T) {
	s := newStorm(t, stormByteTime/10)
	s.offer(5*time.Second, s.followers()...)
	s.byteTime[s.leader] = 5 * stormByteTime
	const step, searched = 250 * time.Millisecond, 5 * time.Second
	var took time.Duration
	for ; !s.follower.health.Sick(s.leader.config.Self) && took < searched; took += step {
		s.offer(step, s.followers()...)
	}
	knownbug.Expect(t, took, knownbug.Bound[time.Duration]{Right: 1500 * time.Millisecond, Worst: 2500 * time.Millisecond}, "it is found sick after %v", took)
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

// The entries that it has missed fill its link, and the answers to its announces wait behind them.
func TestKnownBugAFollowerThatCatchesUpOnANarrowLinkAcknowledgesLittle(t *testing.T) {
	s, byteTime := newStorm(t, stormByteTime/10), stormByteTime
	s.shareInbound(s.follower, &byteTime)
	if got, offered := s.offer(5*time.Second, s.followers()...); got.served < offered*9/10 {
		t.Fatalf("the link carries only %d of %d announces", got.served, offered)
	}
	for _, byteTime = range []time.Duration{6 * stormByteTime, stormByteTime} {
		s.offer(15*time.Second, s.followers()...)
	}
	got, offered := s.offer(10*time.Second, s.followers()...)
	knownbug.Expect(t, got.served, knownbug.Bound[int]{Right: offered * 9 / 10, Worst: offered * 45 / 100}, "15 s after one follower's link had widened, %d of both followers' %d announces were acknowledged", got.served, offered)
}
