package replica

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

const (
	stormPerTick, stormCommandBytes = 150, 100
	// A leader sends each announce to two followers and its reply to one. A link that takes so long for a byte just carries that.
	stormByteTime = tickInterval / (3 * stormPerTick * stormCommandBytes)
)

// storm is announces through one follower, on links that take time for what a node sends.
type storm struct {
	*testCluster
	leader, follower *testNode
	byteTime         map[*testNode]time.Duration
	arrivals         map[time.Duration][]func() // by step
	// admitted, unless zero, bounds the announces that one node has unanswered.
	admitted int
	// perStep announces are offered in each step, and frames arrive at its end.
	step    time.Duration
	perStep int
}

func newStorm(t *testing.T, byteTime time.Duration) *storm {
	s := &storm{testCluster: newTestCluster(t, 1), step: tickInterval, perStep: stormPerTick, byteTime: map[*testNode]time.Duration{}, arrivals: map[time.Duration][]func(){}}
	s.leader, s.follower = s.roles()
	for _, n := range s.nodes {
		var busyUntil time.Duration
		s.byteTime[n] = byteTime
		n.queue = func(_ roster.NodeID, bytes int, deliver func()) {
			busyUntil = max(busyUntil, s.now) + time.Duration(bytes)*s.byteTime[n]
			step := busyUntil/s.step + 1
			s.arrivals[step] = append(s.arrivals[step], deliver)
		}
	}
	return s
}

// offer spreads the announces evenly over the nodes that are asked.
func (s *storm) offer(length time.Duration, asked ...*testNode) (got *outcomes, offered int) {
	got = new(outcomes)
	for ; length > 0; length, offered = length-s.step, offered+s.perStep {
		for i := range s.perStep {
			if n := asked[i%len(asked)]; s.admitted == 0 || n.groupByName[shard].route.queued[Bulk] < s.admitted {
				n.Submit(shard, Bulk, make([]byte, stormCommandBytes), got.done)
			}
		}
		for _, deliver := range s.arrivals[s.now/s.step] {
			deliver()
		}
		s.run(s.step, s.step)
	}
	return got, offered
}

func (s *storm) followers() (others []*testNode) {
	for _, n := range s.nodes {
		if n != s.leader {
			others = append(others, n)
		}
	}
	return others
}

func (s *storm) moves() (sum uint64) {
	for _, n := range s.nodes {
		sum += n.counters[electionsWon]
	}
	return sum
}

func TestFollowersDoNotOverrunALeadersFullLink(t *testing.T) {
	s := newStorm(t, stormByteTime*3/2)
	if got, _ := s.offer(20*time.Second, s.follower); got.served == 0 {
		t.Fatal("nothing was ever served")
	}
	if got, offered := s.offer(20*time.Second, s.follower); got.served < offered/2 {
		t.Errorf("%d of %d announces were acknowledged", got.served, offered)
	}
}

// squeezed returns a storm that takes nine tenths of a link, 10 s after all links were a quarter as wide.
func squeezed(t *testing.T) *storm {
	const byteTime = stormByteTime * 9 / 10
	s := newStorm(t, byteTime)
	s.offer(10*time.Second, s.followers()...)
	for _, byteTime := range []time.Duration{4 * byteTime, byteTime} {
		for _, n := range s.nodes {
			s.byteTime[n] = byteTime
		}
		s.offer(10*time.Second, s.followers()...)
	}
	return s
}

func TestALeaderWithLittleRoomWorksOffABacklog(t *testing.T) {
	s := squeezed(t)
	before := s.moves()
	if got, offered := s.offer(20*time.Second, s.followers()...); got.served < offered*9/10 || s.moves() > before+1 {
		t.Errorf("%d of %d announces were acknowledged, with %d changes of leader", got.served, offered, s.moves()-before)
	}
}

// The window keeps such a link's queue short, which must not hide it.
func TestALeaderWhoseLinkAloneIsNarrowGivesWay(t *testing.T) {
	for _, c := range []struct {
		factor       int
		well, within time.Duration
	}{{2, 5 * time.Second, 10 * time.Second}, {4, 5 * time.Second, 10 * time.Second}, {20, 5 * time.Second, 5 * time.Second}, {2, 0, 10 * time.Second}, {4, 0, 10 * time.Second}} {
		s := newStorm(t, stormByteTime/10)
		s.offer(c.well, s.followers()...)
		s.byteTime[s.leader] = stormByteTime * time.Duration(c.factor)
		if s.offer(c.within, s.followers()...); s.leader.Leads(shard) {
			t.Errorf("%+v: it still leads", c)
		}
		if got, offered := s.offer(10*time.Second, s.followers()...); got.served < offered*9/10 {
			t.Errorf("%+v: then %d of %d announces were acknowledged", c, got.served, offered)
		}
	}
}

// shedStorm has four times the rate, and front ends that shed what is past their bound. So nothing waits long.
func shedStorm(t *testing.T) (_ *storm, justCarries time.Duration) {
	s := newStorm(t, stormByteTime/40)
	s.admitted, s.step, s.perStep = 900, tickInterval/10, 4*stormPerTick/10
	return s, stormByteTime / 4
}

func TestANarrowLeaderGivesWayWhileTheFrontEndsShed(t *testing.T) {
	for _, well := range []time.Duration{0, 5 * time.Second} {
		s, justCarries := shedStorm(t)
		if s.offer(well, s.followers()...); !s.leader.Leads(shard) {
			t.Fatal("it gave way on a wide link")
		}
		s.byteTime[s.leader] = justCarries * 7 / 5
		if s.offer(10*time.Second, s.followers()...); s.leader.Leads(shard) {
			t.Errorf("after %v on a wide link: it still leads", well)
		}
		if got, offered := s.offer(5*time.Second, s.followers()...); got.served < offered*9/10 {
			t.Errorf("after %v on a wide link: then %d of %d announces were acknowledged", well, got.served, offered)
		}
	}
}

func TestAStormThatFillsEveryLinkDoesNotKeepMoving(t *testing.T) {
	s, justCarries := shedStorm(t)
	for _, n := range s.nodes {
		s.byteTime[n] = justCarries * 7 / 5
	}
	before := s.moves()
	// The first leader's two groups move away, and come back after its probation.
	if got, offered := s.offer(90*time.Second, s.nodes...); got.served < offered*6/10 || s.moves() > before+4 {
		t.Errorf("%d of %d announces were acknowledged, with %d changes of leader", got.served, offered, s.moves()-before)
	}
}

// The queue on such a link is long enough to pass for distance.
func TestAStormFarBeyondEveryLinkMovesOnce(t *testing.T) {
	s, justCarries := shedStorm(t)
	for _, n := range s.nodes {
		s.byteTime[n] = justCarries * 3 / 2
	}
	before := s.moves()
	if s.offer(40*time.Second, s.nodes...); s.moves() > before+2 {
		t.Errorf("there were %d changes of leader", s.moves()-before)
	}
}
