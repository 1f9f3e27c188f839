package admit

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const capacity = 800

func announce(member, torrent int, event model.Event) *model.Announce {
	return &model.Announce{Member: model.MemberID(member), InfoHash: model.InfoHash{byte(torrent), byte(torrent >> 8)}, Event: event}
}

// offer sends far more than fits and returns how many got in. They stay in flight.
func offer(g *Gate, count int, next func(i int) (shard int, a *model.Announce)) (tickets []Ticket) {
	for i := range count {
		shard, a := next(i)
		if ticket, ok := g.Enter(fsm.NewGroup(fsm.KindTorrent, shard), a); ok {
			tickets = append(tickets, ticket)
		}
	}
	return tickets
}

func TestHeavyUsersLeaveRoom(t *testing.T) {
	for name, c := range map[string]struct {
		heavy      func(i int) (int, *model.Announce)
		quietShard int
	}{
		"hot torrent":       {func(i int) (int, *model.Announce) { return 0, announce(i, 0, model.EventNone) }, 0},
		"busy member":       {func(i int) (int, *model.Announce) { return 0, announce(0, i, model.EventNone) }, 0},
		"member's stoppeds": {func(i int) (int, *model.Announce) { return 1, announce(0, i, model.EventStopped) }, 0},
		"stuck shard":       {func(i int) (int, *model.Announce) { return 0, announce(i, i, model.EventNone) }, 1},
	} {
		g := NewGate(capacity, 3*capacity)
		heavy := offer(g, 10*capacity, c.heavy)
		quiet := offer(g, 50, func(i int) (int, *model.Announce) { return c.quietShard, announce(50_000+i, 50_000+i, model.EventNone) })
		// A few quiet keys may share the heavy one's bucket.
		if len(heavy) < capacity/4 || len(heavy) > capacity*2/3 || len(quiet) < 45 {
			t.Errorf("%s: it holds %d of %d places, and %d of 50 others got in", name, len(heavy), capacity, len(quiet))
		}
	}
}

func TestFinalEventsAreShedLast(t *testing.T) {
	g := NewGate(capacity, 3*capacity)
	spread := func(event model.Event) func(int) (int, *model.Announce) {
		return func(i int) (int, *model.Announce) { return i % 1000, announce(i, i, event) }
	}
	tickets := offer(g, 10*capacity, spread(model.EventNone))
	final := append(offer(g, capacity/16, spread(model.EventCompleted)), offer(g, 10*capacity, spread(model.EventStopped))...)
	if len(final) < capacity/8 || g.InFlight() != capacity {
		t.Fatalf("%d final events got in, and %d are in flight", len(final), g.InFlight())
	}
	for _, ticket := range append(tickets, final...) {
		g.Leave(ticket)
	}
	if again := offer(g, 10*capacity, spread(model.EventNone)); len(again) != len(tickets) {
		t.Fatalf("an emptied gate took %d, and a new one %d", len(again), len(tickets))
	}
}

func TestThePoolShrinksOnlyWhileRepliesAreSlow(t *testing.T) {
	g := NewGate(capacity, 3*capacity)
	poolAfter := func(event model.Event, waits ...time.Duration) int {
		for range 20 {
			for _, wait := range waits {
				g.Observe(wait)
			}
			g.Adapt()
		}
		tickets := offer(g, 10*capacity, func(i int) (int, *model.Announce) { return i % 1000, announce(i, i, event) })
		for _, ticket := range tickets {
			g.Leave(ticket)
		}
		return len(tickets)
	}
	quick := poolAfter(model.EventNone, time.Millisecond, 100*time.Millisecond)
	slow, final := poolAfter(model.EventNone, time.Second), poolAfter(model.EventStopped, time.Second)
	if silent := poolAfter(model.EventNone); quick < capacity*3/4 || silent != quick || slow > quick/5 || slow == 0 || final < quick {
		t.Fatalf("room for %d while quick, %d while slow, %d stopped while slow, and %d with no replies", quick, slow, final, silent)
	}
}

func TestDistanceIsNoOverload(t *testing.T) {
	// A storm's 7,500 a second on one of two nodes, 80 ms apart, keep 1,300 in flight.
	const inFlight = 1300
	for wait, wantShed := range map[time.Duration]bool{175 * time.Millisecond: false, 300 * time.Millisecond: true} {
		g := NewGate(12288, 32768)
		g.SetDistance(80 * time.Millisecond)
		for range 20 {
			g.Observe(wait)
			g.Adapt()
		}
		storm := offer(g, inFlight, func(i int) (int, *model.Announce) { return 0, announce(i, 0, model.EventNone) })
		if shed := len(storm) < inFlight; shed != wantShed {
			t.Errorf("with waits of %v, %d of %d got in", wait, len(storm), inFlight)
		}
	}
}

func TestASlowDiskIsNoOverload(t *testing.T) {
	const inFlight = 3900 // 9,000 a second for one torrent, which take 430 ms
	for wait, wantShed := range map[time.Duration]bool{430 * time.Millisecond: false, time.Second: true} {
		g := NewGate(12288, 32768)
		g.SetSyncTime(215 * time.Millisecond)
		for range 50 {
			g.Observe(wait)
			g.Adapt()
		}
		storm := offer(g, inFlight, func(i int) (int, *model.Announce) { return 0, announce(i, 0, model.EventNone) })
		if shed := len(storm) < inFlight; shed != wantShed {
			t.Errorf("with waits of %v, %d of %d got in", wait, len(storm), inFlight)
		}
	}
}

func TestAShortStallBetweenDistantNodesShedsNothing(t *testing.T) {
	const inFlight = 2600 // 7,500 a second that take 350 ms
	g := NewGate(12288, 32768)
	g.SetDistance(80 * time.Millisecond)
	for range 5 {
		g.Observe(350 * time.Millisecond)
		g.Adapt()
	}
	if storm := offer(g, inFlight, func(i int) (int, *model.Announce) { return 0, announce(i, 0, model.EventNone) }); len(storm) < inFlight {
		t.Errorf("%d of %d got in", len(storm), inFlight)
	}
}

func TestStartsAreShedAfterRoutineAnnounces(t *testing.T) {
	for _, wait := range []time.Duration{time.Millisecond, time.Second} {
		g := NewGate(capacity, 3*capacity)
		for range 20 {
			g.Observe(wait)
			g.Adapt()
		}
		fill := func(event model.Event) int {
			return len(offer(g, 10*capacity, func(i int) (int, *model.Announce) { return i % 1000, announce(i, i, event) }))
		}
		if routine, starts, final := fill(model.EventNone), fill(model.EventStarted), fill(model.EventStopped); starts < routine/16 || starts > routine/3 || final < capacity/16 {
			t.Errorf("with waits of %v, %d routine announces get in, then %d starts, and then %d stops", wait, routine, starts, final)
		}
	}
}

func TestLateRepliesInBurstsKeepAStarvedNodesPoolSmall(t *testing.T) {
	g := NewGate(capacity, 3*capacity)
	g.SetStarved(true)
	for i := range 60 {
		if i%3 == 0 {
			g.Observe(2 * time.Second)
		}
		g.Adapt()
	}
	if got := g.capacity.Load(); got != capacity/shrinkMax {
		t.Errorf("the pool has %d places of %d", got, capacity)
	}
}
