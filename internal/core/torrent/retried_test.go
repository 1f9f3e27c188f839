package torrent_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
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

// startsLikeAResume reports whether the first start comes last, after the stopped or just before it, as that of a client
// does which has come from another tracker in mid-run and is then paused.
func (c lateClient) startsLikeAResume(arrived []request) bool {
	first := slices.IndexFunc(arrived, func(q request) bool { return q.Event == start })
	end := slices.IndexFunc(arrived, func(q request) bool { return q.Event == stop })
	tier := arrived[0].PeerID.IsTransmission() && arrived[0].Downloaded == 0 // or it has added a URL
	last := arrived[0].Downloaded == 0 && reported(arrived[:first]) == reported(arrived)
	return first > 0 && !c.numbers && (tier || last || end >= 0 && arrived[end].atMs <= arrived[first].atMs+c.intervalMs/6)
}

func eachRetriedHistory(t *testing.T, runsMax int, check func(c lateClient, arrived []request, got, want totals) (wrong string)) {
	for _, c := range lateClients {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			var all outcomes
			for seed := *historyFirst; seed < *historyFirst+uint64(*retriedHistories); seed++ {
				random := rand.New(rand.NewPCG(seed, 49))
				arrived := c.delivers(random, c.sends(random, min(runsMax, 2+random.IntN(runsMax))))
				got, want := newRigAt(t, model.Level(*historyLevel), c.intervalMs).playToTheEnd(arrived, len(arrived)/2), reported(arrived)
				all.add(want, got)
				if wrong := check(c, arrived, got, want); wrong != "" {
					t.Errorf("seed %d is %s: counted %v of %v", seed, wrong, got, want)
				}
			}
			t.Log(&all)
		})
	}
}

func TestAClientThatNeverResetsIsExactWhateverTheNetworkDoes(t *testing.T) {
	eachRetriedHistory(t, 1, func(c lateClient, arrived []request, got, want totals) string {
		switch {
		case got.exceeds(want) || got.snatches > 1:
			return "too high"
		case want.exceeds(got) && !c.startsLikeAResume(arrived):
			return "too low"
		}
		return ""
	})
}

func TestNoDelayOrRepetitionRaisesATotal(t *testing.T) {
	eachRetriedHistory(t, 4, func(_ lateClient, _ []request, got, want totals) string {
		if got.exceeds(want) {
			return "too high"
		}
		return ""
	})
}
