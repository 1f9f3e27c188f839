package torrent_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// keyedRuns returns the requests of a client that draws a key for each run, like the black-box test's traders.
// With several keys it sends each announce again under the further ones, which may come into use late.
func keyedRuns(random *rand.Rand, keys uint64, crashes bool) (sent []model.Announce, want totals) {
	a := seeder(1, 1)
	for run := range uint64(5) {
		a.Event, a.Uploaded, a.Downloaded = model.EventStarted, 0, 0
		used, rises := map[uint64]bool{0: true}, 1+random.IntN(3)
		for i := range 1 + rises {
			if i > 0 {
				a.Event, a.Uploaded, a.Downloaded = model.EventNone, a.Uploaded+1+random.Int64N(8<<20), a.Downloaded+1+random.Int64N(8<<20)
			}
			if a.Left = 1<<30 - a.Downloaded; i == rises && (!crashes || random.IntN(2) == 0) {
				a.Event = model.EventStopped
			}
			for key := range keys {
				again := *a
				if again.Key = model.Mix(1 + run*keys + key); !used[key] && a.Event == model.EventNone {
					again.Event = model.EventStarted
				}
				if used[key] = used[key] || random.IntN(2) == 0; used[key] {
					sent = append(sent, again)
				}
			}
		}
		want.uploaded, want.downloaded = want.uploaded+a.Uploaded, want.downloaded+a.Downloaded
	}
	return sent, want
}

// The client echoes once it is given an id. Some requests come twice, with the switch or nothing between, and old ones are replayed.
func TestKeyedRunsCountExactlyAcrossTheSwitchToLevel4(t *testing.T) {
	for _, c := range []struct {
		from    model.Level
		keys    uint64
		crashes bool
	}{{model.Level1, 1, false}, {model.Level2, 1, true}, {model.Level2, 3, true}, {model.Level3, 1, true}, {model.Level3, 3, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			for seed := range 50 * uint64(*switchedHistories) {
				random := rand.New(rand.NewPCG(seed, 6))
				sent, want := keyedRuns(random, c.keys, c.crashes)
				r, at := newRigAt(t, c.from, shortIntervalMs), random.IntN(len(sent))
				var id trackerID
				for i := range sent {
					id.echoIn(&sent[i])
					if r.pass(20); random.IntN(3) == 0 {
						r.mustAnnounce(&sent[i])
					}
					if i == at {
						r.pass(1 + 5000*random.Int64N(2))
						r.raiseToLevel4()
					}
					for random.IntN(3) == 0 {
						r.mustAnnounce(&sent[[]int{i, random.IntN(i + 1)}[random.IntN(2)]])
						r.pass(random.Int64N(3))
					}
					id = id.after(r.mustAnnounce(&sent[i]))
				}
				if got := r.totals(); got.uploaded != want.uploaded || got.downloaded != want.downloaded {
					t.Errorf("seed %d, switched before %d: counted %v, want %v", seed, at, got, want)
				}
			}
		})
	}
}

// Two runs have the same counters, so level 3 has last seen those change in the first.
func TestAReplayAfterTheSwitchAddsNothingToTwoEqualRuns(t *testing.T) {
	r, a := newRigAt(t, model.Level3, 2000), seeder(1, 1)
	var sent []model.Announce
	for range 2 {
		for i, event := range []model.Event{start, periodic, periodic} {
			a.Event, a.Uploaded = event, 100*int64(i)
			sent = append(sent, *a)
			r.pass(200)
			r.echo(a)
		}
	}
	r.pass(200)
	r.policy.Raise(model.Level5)
	call(r, torrent.SetPolicy, r.policy)
	for _, replay := range slices.Backward(sent[:5]) {
		r.mustAnnounce(&replay)
	}
	if got := r.totals().uploaded; got != 400 {
		t.Errorf("counted %d of 400", got)
	}
}
