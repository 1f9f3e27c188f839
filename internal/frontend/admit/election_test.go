package admit

import (
	"cmp"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	shardCount = 12
	stepTime   = 10 * time.Millisecond
	adaptTime  = 100 * time.Millisecond
	// lossAt is when shard 0 loses its leader. The others that lose theirs find one 200 ms sooner.
	lossAt = time.Second
)

// trial is one node's announces on a made-up clock. All shards share one server.
type trial struct {
	offeredPerSec, servedPerSec int
	burstEvery                  time.Duration // if not zero, the server answers only this often
	stormPercent                int           // of announces, for one torrent on shard 0
	lostShards                  int           // that lose their leader
	silence                     time.Duration // of shard 0
	failAfter                   time.Duration // if not zero, how long an announce waits for a leader
	room                        int           // if not zero, what the limit on descriptors leaves of the patient room
}

// outcome is what became of the announces that arrived from some time on.
type outcome struct {
	shed, acknowledged, inFlightMax int
	othersShed                      int // not of shard 0
	longestWait                     time.Duration
}

type waiter struct {
	Ticket
	shard   int
	arrived time.Duration
}

func (tr trial) leaderless(shard int, now time.Duration) bool {
	return shard < tr.lostShards && now >= lossAt && now < lossAt+tr.silence-time.Duration(min(shard, 1))*200*time.Millisecond
}

// run plays 12 s, and counts from a time on.
func (tr trial) run(from time.Duration) (o outcome) {
	g := NewGate(12288, cmp.Or(tr.room, 32768))
	var queue []waiter
	for now, n := time.Duration(0), 0; now < 12*time.Second; now += stepTime {
		budget, waiting := tr.servedPerSec/int(time.Second/stepTime), queue[:0]
		if tr.burstEvery > 0 && now%tr.burstEvery != 0 {
			budget = 0
		} else if tr.burstEvery > 0 {
			budget *= int(tr.burstEvery / stepTime)
		}
		for _, w := range queue {
			switch leaderless := tr.leaderless(w.shard, now); {
			case leaderless && tr.failAfter > 0 && now-w.arrived >= tr.failAfter:
				g.Leave(w.Ticket)
			case leaderless || budget == 0:
				waiting = append(waiting, w)
			default:
				budget--
				g.Leave(w.Ticket)
				g.Observe(now - w.arrived)
				if w.arrived >= from {
					o.acknowledged, o.longestWait = o.acknowledged+1, max(o.longestWait, now-w.arrived)
				}
			}
		}
		queue = waiting
		for range tr.offeredPerSec / int(time.Second/stepTime) {
			n++
			shard, torrent := n/100%shardCount, 1+n%60_000
			if n%100 < tr.stormPercent {
				shard, torrent = 0, 0
			}
			if ticket, ok := g.Enter(fsm.NewGroup(fsm.KindTorrent, shard), announce(n, torrent, model.EventNone)); ok {
				queue = append(queue, waiter{ticket, shard, now})
			} else if now >= from {
				o.shed, o.othersShed = o.shed+1, o.othersShed+min(shard, 1)
			}
		}
		if now >= from {
			o.inFlightMax = max(o.inFlightMax, g.InFlight())
		}
		if now%adaptTime == 0 {
			g.Adapt()
		}
	}
	return o
}

func TestALeadersLossAtThePeakShedsNothing(t *testing.T) {
	for name, tr := range map[string]trial{
		"a storm on three nodes":    {offeredPerSec: 10_000, servedPerSec: 20_000, stormPercent: 90, lostShards: 4, silence: 2 * time.Second},
		"a storm on nine nodes":     {offeredPerSec: 2600, servedPerSec: 4000, stormPercent: 90, lostShards: 2, silence: 1300 * time.Millisecond},
		"a killed leader's storm":   {offeredPerSec: 10_000, servedPerSec: 17_000, stormPercent: 90, lostShards: 4, silence: 500 * time.Millisecond},
		"even traffic, three nodes": {offeredPerSec: 10_000, servedPerSec: 13_000, lostShards: 4, silence: 1500 * time.Millisecond},
	} {
		whole, served := tr.run(0), tr.run(lossAt+tr.silence)
		if whole.shed > 0 || whole.longestWait < tr.silence*3/4 {
			t.Errorf("%s: %d shed, %d of them under the new leader; the longest wait was %v", name, whole.shed, served.shed, whole.longestWait)
		}
	}
}

// Whatever becomes of a leader, an overloaded node goes on refusing its excess at once.
func TestOverloadGetsNoFailoverMode(t *testing.T) {
	for name, tr := range map[string]trial{
		"a herd":                   {},
		"a storm":                  {stormPercent: 90},
		"a herd and a brief stall": {lostShards: 1, silence: 300 * time.Millisecond},
		"a herd and an election":   {lostShards: 4, silence: 1500 * time.Millisecond},
		"a storm and an election":  {stormPercent: 90, lostShards: 4, silence: 1500 * time.Millisecond},
		"a herd and a dead shard":  {lostShards: 1, silence: time.Hour, failAfter: stepTime},
	} {
		tr.offeredPerSec, tr.servedPerSec = 60_000, 30_000
		const countedSec = 5
		o := tr.run((12 - countedSec) * time.Second)
		if o.longestWait > 200*time.Millisecond || o.inFlightMax > 6000 || o.acknowledged < tr.servedPerSec*countedSec*9/10 {
			t.Errorf("%s: %+v", name, o)
		}
	}
}

// A starved node answers in bursts, and all its shards are silent in between.
func TestAStarvedNodeGetsNoFailoverMode(t *testing.T) {
	for _, burstEvery := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond, time.Second} {
		if o := (trial{offeredPerSec: 60_000, servedPerSec: 10_000, burstEvery: burstEvery}).run(7 * time.Second); o.inFlightMax > 12288 {
			t.Errorf("bursts every %v: %+v", burstEvery, o)
		}
	}
}

func TestAStormOnAStuckShardLeavesRoom(t *testing.T) {
	for _, failAfter := range []time.Duration{0, 4 * time.Second} {
		o := trial{offeredPerSec: 10_000, servedPerSec: 20_000, stormPercent: 90, lostShards: 1, silence: time.Hour, failAfter: failAfter}.run(0)
		// Of 11,000 others, a few share the storm's bucket.
		if o.shed == 0 || o.othersShed > 20 || o.inFlightMax > 32768 {
			t.Errorf("failing after %v: %+v", failAfter, o)
		}
	}
}

// Two sites of three share a storm of 15,000 a second. 20,000 descriptors leave 14,532 places, and the manual asks for 65,536.
func TestAFailoverBetweenSitesShedsOnlyForWantOfDescriptors(t *testing.T) {
	tr := trial{offeredPerSec: 7500, servedPerSec: 15_000, stormPercent: 90, lostShards: 4, silence: 2200 * time.Millisecond}
	ample := tr.run(0)
	tr.room = 14_532
	if scarce := tr.run(0); ample.shed > 0 || scarce.shed == 0 {
		t.Errorf("%d are shed with the manual's descriptors, and %d with fewer", ample.shed, scarce.shed)
	}
}

// Its last replies were late, as after a pause of its own.
func TestANodeThatIsStillBehindShedsNothingDuringAnElection(t *testing.T) {
	const perAdapt, election = 400, 20
	g := NewGate(12288, 32768)
	g.Observe(time.Second)
	g.Adapt()
	held := 0
	for step := range election {
		held += len(offer(g, perAdapt, func(i int) (int, *model.Announce) { return 0, announce(step*perAdapt+i, 0, model.EventNone) }))
		g.Adapt()
	}
	if held < election*perAdapt {
		t.Errorf("it held %d of %d announces", held, election*perAdapt)
	}
}
