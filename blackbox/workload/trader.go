package workload

import (
	"math/rand/v2"

	"github.com/lanternhold/lanternhold/blackbox/client"
	"github.com/lanternhold/lanternhold/blackbox/record"
)

// style is one of the ways to announce for which the manuals promise an exact total.
type style int

const (
	inOrder   style = iota // sends seq
	shuffled               // sends seq, and each run after its first in any order
	freshKeys              // sends no seq, and draws a key for each run
	endless                // sends no seq, and never restarts
	// The long-lived styles send no seq, and keep one peer id through any number of runs.
	manyRuns    // draws a key for each run, and ends half of them by a crash
	severalKeys // does too, and sends each announce again under further keys
	oneKey      // keeps one key too, and so is only played deaf
)

const (
	// runsMax is how many runs the other styles make under one peer id.
	runsMax = 32
	// longRun is the mean number of announces in a long-lived style's run.
	longRun = 20
	keysMax = 3
	// rememberedMax is how many old announces a trader may replay.
	rememberedMax = 4
	riseBytesMax  = 8 << 20
)

// A trader is a peer that moves bytes. Counters are cumulative, so a later
// announce would hide the loss of an earlier one. Most traders therefore stop
// every few announces, with bytes that nothing later mentions, and start from zero.
type trader struct {
	random *rand.Rand
	style  style
	// churns draws a peer id for each run, and keeps one announce for very late replays.
	churns bool
	// echoes is for a peer that begins before feature level 5. Level 4, and the switch, lose quick runs without tracker ids.
	echoes bool
	// outgrows is set for half of those. The others keep the peer that the newest level has inherited.
	outgrows bool
	// deaf echoes no tracker id. Its restarts are quicker than the grace, so only its first run is sure to count.
	deaf bool
	// last is the newest announce that was made up, which need not have been sent.
	last client.Announce
	runs int
	// ended is set between runs.
	ended    bool
	keysUsed [keysMax]bool
	// unacknowledged holds the announces that make up claim.
	unacknowledged []client.Announce
	claim          record.Claim
	acknowledged   []client.Announce
	doubt          doubt
}

// unseeded returns a client's own draws. The tests' model of the cluster gives it seeded ones.
func unseeded() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

// next makes up the announce that follows last, and adds its rise to the claim.
func (t *trader) next(newPeer func() int64) client.Announce {
	a := &t.last
	if t.runs == 0 || t.ended {
		if t.runs == 0 || t.churns || t.runs%runsMax == 0 && t.style < manyRuns {
			a.Peer, a.Seq, a.TrackerID = newPeer(), 0, ""
		}
		if t.runs > 0 && !t.echoes && !t.deaf {
			t.doubt.restart(a)
		}
		t.runs, t.ended, t.keysUsed = t.runs+1, false, [keysMax]bool{}
		a.Event, a.Uploaded, a.Downloaded = "started", 0, 0
		if t.style == freshKeys || t.style == manyRuns || t.style == severalKeys {
			a.Key += keysMax
		}
	} else {
		up, down := 1+t.random.Int64N(riseBytesMax), 1+t.random.Int64N(riseBytesMax)
		a.Event, a.Uploaded, a.Downloaded = "", a.Uploaded+up, a.Downloaded+down
		t.claim.Uploaded += up
		t.claim.Downloaded += down
		if t.style >= manyRuns {
			t.ended = t.random.IntN(longRun) == 0
		} else {
			t.ended = t.style != endless && t.random.IntN(3) > 0
		}
		if t.ended && (t.style < manyRuns || t.random.IntN(2) == 0) {
			a.Event = "stopped"
		}
	}
	a.Left = max(1, torrentBytes-a.Downloaded)
	if t.style == inOrder || t.style == shuffled {
		a.Seq++
	}
	return *a
}

// outgrow makes a trader that has echoed a new, deaf one between two runs, once the cluster has the newest feature level.
func (t *trader) outgrow(level int32) {
	if t.outgrows && t.echoes && t.ended && level == NewestLevel {
		t.echoes, t.runs, t.doubt = false, 0, doubt{}
	}
}

// begin opens the next claim: one announce, or a whole run out of order.
func (t *trader) begin(newPeer func() int64) {
	t.claim = record.Claim{Span: record.Span{From: record.Now()}, Member: t.last.Member, Torrent: t.last.Torrent}
	run := []client.Announce{t.next(newPeer)}
	// A peer's first run stays in order, because numbers below its base count nothing.
	for t.style == shuffled && t.runs%runsMax != 1 && t.last.Event != "stopped" {
		run = append(run, t.next(newPeer))
	}
	t.random.Shuffle(len(run), func(i, j int) { run[i], run[j] = run[j], run[i] })
	for i := 1; t.style == severalKeys && i < keysMax; i++ {
		// A further key may come into use late, and then starts with the counters of that time.
		if t.keysUsed[i] || t.random.IntN(2) == 0 {
			again := t.last
			again.Key += i
			if !t.keysUsed[i] && again.Event == "" {
				again.Event = "started"
			}
			run, t.keysUsed[i] = append(run, again), true
		}
	}
	t.unacknowledged, t.claim.Unproven = run, t.deaf && t.runs > 1
}

// acknowledge notes that the first waiting announce was acknowledged, and reports whether that ends the claim.
func (t *trader) acknowledge(attempt record.Attempt, trackerID string) bool {
	if a := t.unacknowledged[0]; a.Key == t.last.Key && a.Uploaded > 0 {
		t.doubt.noteNode(a.Key, attempt.Node)
	}
	if trackerID != "" && t.echoes && (t.style == freshKeys || t.style >= manyRuns) {
		t.last.TrackerID = trackerID
	}
	if len(t.acknowledged) < rememberedMax {
		t.acknowledged = append(t.acknowledged, t.unacknowledged[0])
	} else if slot := t.random.IntN(rememberedMax); slot != 1 || !t.churns {
		t.acknowledged[slot] = t.unacknowledged[0]
	}
	t.unacknowledged = t.unacknowledged[1:]
	if len(t.unacknowledged) > 0 {
		return false
	}
	t.claim.To = attempt.To
	return true
}
