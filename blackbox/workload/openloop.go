package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/blackbox/client"
	"github.com/lanternhold/lanternhold/blackbox/record"
)

// Of every mixPeriod announces, probeShare go to the probes, traderShare come from traders and
// longLivedShare from long-lived ones. The rest are idle seeders'.
const (
	mixPeriod      = 10
	probeShare     = 1
	traderShare    = 2
	longLivedShare = 1
	// longLivedRate is how many announces a second each long-lived trader makes.
	longLivedRate = 20
	// peersPerTrader sets how many traders there are beside the seeders.
	peersPerTrader = 20
	// One in so many traders is in the storm.
	tradersPerStormer = 4
	// One in so many announces is a replay of an old one, goes to two nodes at once, or ends its connection.
	replayOdds, twinOdds, closeOdds = 20, 20, 10
	// Beside one announce in so many, the same is sent by a client that hangs up before the reply.
	hangUpOdds = 30
	// Once the load is over, a request waits at a time for every so many announces a second, and at least workersMin.
	ratePerWorker, workersMin = 10, 256
)

// churners is how many traders draw a peer id for each run, beside those that keep theirs.
func churners(keepers int) int { return min(max(2, keepers/4), 12) }

func (w *Workload) workers() int { return max(workersMin, w.AnnouncesPerSec/ratePerWorker) }

// openLoop sends each announce when it is due, however many are unanswered.
// Afterwards it insists on every claim that is still open.
func (w *Workload) openLoop(load context.Context) {
	traders := make(chan *trader, w.Peers/peersPerTrader)
	for i := range cap(traders) {
		t := &trader{random: unseeded(), style: style(i) % manyRuns, echoes: w.Upgrades, outgrows: 2*i < cap(traders), last: w.seeder(w.Peers + i)}
		if i/int(manyRuns)%tradersPerStormer == 0 {
			t.last.Torrent = w.stormTorrent()
		}
		traders <- t
	}

	keepers := max(2, w.AnnouncesPerSec*longLivedShare/mixPeriod/longLivedRate)
	longLived := make(chan *trader, keepers+churners(keepers))
	for i := range keepers {
		longLived <- &trader{random: unseeded(), style: manyRuns + style(i%2), echoes: w.Upgrades, outgrows: i%4 >= 2, last: w.seeder(w.Peers + cap(traders) + i)}
	}
	for i := range churners(keepers) {
		t := &trader{random: unseeded(), style: style(i%2) * freshKeys, churns: true, echoes: w.Upgrades, outgrows: true, last: w.seeder(w.Peers + cap(traders) + keepers)}
		t.last.Port += i
		longLived <- t
	}

	var sending sync.WaitGroup
	start := record.Now()
	for i := 0; sleep(load, time.Millisecond); {
		for now := record.Now(); ; i++ {
			due := start + record.Time(int64(i)*1e6/int64(w.AnnouncesPerSec))
			if due > now {
				break
			}
			slot := i
			sending.Go(func() { w.fill(slot, due, traders, longLived) })
		}
	}
	w.record.Load = record.Span{From: start, To: record.Now()}
	sending.Wait()

	var finishing errgroup.Group
	finishing.SetLimit(w.workers())
	for _, idle := range []chan *trader{traders, longLived} {
		close(idle)
		for t := range idle {
			finishing.Go(func() error { w.finish(t); return nil })
		}
	}
	_ = finishing.Wait() // nothing returns an error
}

// fill sends the announce of one slot of the schedule.
func (w *Workload) fill(slot int, due record.Time, traders, longLived chan *trader) {
	round := slot / mixPeriod
	var idle chan *trader
	switch position := slot % mixPeriod; {
	case position < probeShare:
		w.client.Announce((round/probes+round%probes)%len(w.Nodes), w.seeder(round%probes), due)
		return
	case position < probeShare+traderShare:
		idle = traders
	case position < probeShare+traderShare+longLivedShare && w.level.Load() >= 2:
		idle = longLived
	}
	select {
	case t := <-idle:
		w.trade(t, due)
		idle <- t
		return
	default: // the slot is a seeder's, or all traders wait for answers
	}
	a := w.seeder(rand.IntN(w.Peers))
	var beside sync.WaitGroup
	defer beside.Wait()
	w.maybeHangUp(&beside, a)
	a.Close = rand.IntN(closeOdds) == 0
	w.client.Announce(w.anyNode(), a, due)
}

func (w *Workload) maybeHangUp(beside *sync.WaitGroup, a client.Announce) {
	if rand.IntN(hangUpOdds) == 0 {
		beside.Go(func() { w.client.HangUp(w.anyNode(), a) })
	}
}

// trade gives a trader one turn. An announce that fails is sent again at its next turn, to any node.
func (w *Workload) trade(t *trader, due record.Time) {
	if len(t.acknowledged) > 0 && rand.IntN(replayOdds) == 0 {
		w.client.Replay(w.anyNode(), t.acknowledged[rand.IntN(len(t.acknowledged))], due)
		return
	}
	if len(t.unacknowledged) == 0 {
		t.outgrow(w.heldTo())
		t.begin(func() int64 { return w.lastPeer.Add(1) })
	}
	a := t.unacknowledged[0]
	var beside sync.WaitGroup
	defer beside.Wait()
	w.maybeHangUp(&beside, a)
	if rand.IntN(twinOdds) == 0 {
		beside.Go(func() { w.client.Announce(w.anyNode(), a, due) })
	}
	if id, attempt := w.client.AnnounceForID(w.anyNode(), a, due); attempt.Outcome == record.Served && t.acknowledge(attempt, id) {
		w.addClaims(t.doubt.due(t.claim, &t.last))
	}
}

func (w *Workload) finish(t *trader) {
	for len(t.unacknowledged) > 0 {
		attempt, ok := w.send(t.unacknowledged[0])
		if !ok || t.acknowledge(attempt, "") {
			w.addClaims(t.doubt.due(t.claim, &t.last))
			break
		}
	}
	w.addClaims(t.doubt.end(t.claim.To))
}

func (w *Workload) send(a client.Announce) (record.Attempt, bool) {
	return w.insist(func(node int) record.Attempt { return w.client.Announce(node, a, record.Now()) })
}

func (w *Workload) addClaims(claims []record.Claim) {
	for _, claim := range claims {
		w.claims.Add(claim)
	}
}
