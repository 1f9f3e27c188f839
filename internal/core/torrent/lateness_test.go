package torrent_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// In these histories requests are delayed, reordered, repeated and refused, by up to ten intervals.

var retriedHistories = flag.Int("retried-histories", 150, "how many histories each kind of client has on the network that retries")

const lateIntervalsMax = 10

// lateClient is a client, and the way in which the tracker hears it.
type lateClient struct {
	name                    string
	intervalMs              int64
	echoes, numbers, unread bool
}

var lateClients = []lateClient{
	{name: "echoing", intervalMs: usualIntervalMs, echoes: true},
	{name: "echoing, short interval", intervalMs: 10_000, echoes: true},
	{name: "deaf", intervalMs: usualIntervalMs},
	{name: "deaf, short interval", intervalMs: 10_000},
	{name: "mirrored", intervalMs: usualIntervalMs, unread: true},
	{name: "numbered", intervalMs: 10_000, numbers: true},
}

// sends returns the requests of so many runs. Each but the last ends with a stopped.
func (c lateClient) sends(random *rand.Rand, runs int) (sent []request) {
	prefix := []string{libtorrent, transmission, transmission4, "-lt0D80-", "-UT3550-"}[random.IntN(5)]
	periodMs := c.intervalMs / []int64{1, 1, 3}[random.IntN(3)]
	var nowMs int64
	left := terms.Size * random.Int64N(2)
	for run := 1; run <= runs; run++ {
		var up, down int64
		id := byte(1)
		if prefix == transmission {
			id = byte(run)
		}
		for last, i := 1+random.IntN(12), 0; i <= last; i++ {
			event, gapMs := periodic, periodMs*9/10+random.Int64N(periodMs/5)
			switch {
			case i == 0:
				event = start
			case i == last && (run < runs || random.IntN(2) == 0):
				event, gapMs = stop, 1+random.Int64N(periodMs*9/10)
			}
			if got := min(left, 1+random.Int64N(terms.Size/8)); i > 0 {
				up, down, left = up+1+random.Int64N(1<<28), down+got, left-got
				if got > 0 && left == 0 && event == periodic {
					event = model.EventCompleted
				}
			}
			nowMs += gapMs
			q := said{0, id, event, up, down, left}.request(prefix)
			q.atMs, q.sentAtMs, q.serial, q.run, q.up, q.down, q.Unread = nowMs, nowMs, len(sent), run, up, down, c.unread
			if c.echoes {
				q.line = 1
			}
			if c.numbers {
				q.Seq, q.PeerID = uint64(len(sent)+1), said{id: 1}.request(prefix).PeerID
			}
			sent = append(sent, q)
		}
	}
	return sent
}

// delivers makes a fifth of the requests late and repeats a fifth. Another tenth is refused for good, but never the first or the last.
func (c lateClient) delivers(random *rand.Rand, sent []request) (arrived []request) {
	lateMs := func() int64 { return 1 + random.Int64N(c.intervalMs*[]int64{1, 3, lateIntervalsMax}[random.IntN(3)]) }
	for i, q := range sent {
		if random.IntN(10) == 0 && i > 0 && i < len(sent)-1 {
			continue
		}
		if random.IntN(5) == 0 {
			q.atMs, q.replyLost = q.atMs+lateMs(), true
		}
		if arrived = append(arrived, q); random.IntN(5) == 0 {
			q.atMs, q.again = q.atMs+lateMs(), true
			arrived = append(arrived, q)
		}
	}
	slices.SortStableFunc(arrived, byTime)
	return arrived
}

// crossesAStart reports whether an announce first arrives after a start that is not its run's own, first one. If nothing
// dates it, it looks like the next run's, and breaks the axiom Resume.
func crossesAStart(arrived []request) bool {
	for i, q := range arrived {
		late := func(s request) bool { return s.Event == start && s.atMs > q.sentAtMs }
		if !q.again && q.Event != start && slices.ContainsFunc(arrived[:i], late) {
			return true
		}
	}
	return false
}

func (c lateClient) undated() bool {
	return !c.echoes && !c.numbers
}

func (c lateClient) history(t *testing.T, seed uint64, runsMax int) (arrived []request, got, want totals) {
	random := rand.New(rand.NewPCG(seed, 49))
	arrived = c.delivers(random, c.sends(random, min(runsMax, 2+random.IntN(runsMax))))
	return arrived, newRigAt(t, model.Level(*historyLevel), c.intervalMs).playToTheEnd(arrived, len(arrived)/2), reported(arrived)
}

func eachRetriedHistory(t *testing.T, runsMax int) {
	for _, c := range lateClients {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			var all outcomes
			for seed := *historyFirst; seed < *historyFirst+uint64(*retriedHistories); seed++ {
				arrived, got, want := c.history(t, seed, runsMax)
				all.add(want, got)
				if got.exceeds(want) && (!c.undated() || !crossesAStart(arrived)) {
					t.Errorf("seed %d is too high: counted %v of %v", seed, got, want)
				}
				// Without seq, the first request to arrive is the base.
				if runsMax == 1 && (want.exceeds(got) && (arrived[0].serial == 0 || c.numbers) || got.snatches > 1) {
					t.Errorf("seed %d is too low: counted %v of %v", seed, got, want)
				}
			}
			t.Log(&all)
		})
	}
}

func TestAClientThatNeverResetsIsExactWhateverTheNetworkDoes(t *testing.T) { eachRetriedHistory(t, 1) }

func TestNoDelayOrRepetitionRaisesATotal(t *testing.T) { eachRetriedHistory(t, 4) }

func TestKnownBugALateAnnounceCanPassForTheNextRuns(t *testing.T) {
	t.Parallel()
	const histories = 1000
	var high int64
	for seed := range uint64(histories) {
		if _, got, want := (lateClient{intervalMs: 10_000}).history(t, seed, 4); got.exceeds(want) {
			high++
		}
	}
	knownbug.Expect(t, high, knownbug.Bound[int64]{Right: 0, Worst: 5}, "%d of %d histories are too high", high, histories)
}

// playToTheEnd is play, and then lets every wait end.
func (r *rig) playToTheEnd(requests []request, restartAt int) totals {
	sum := r.play(requests, restartAt)
	r.pass(2 * r.policy.IntervalMs)
	return sum.plus(r.totals())
}
