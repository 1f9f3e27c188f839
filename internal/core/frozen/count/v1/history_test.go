package v1

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// client is how a generated peer names its announces.
type client struct {
	numbers     bool
	keyPerRun   bool
	rotatesKeys bool
}

// network is what happens to them, in percent.
type network struct {
	copied, replayed, delayed, stopsLost int
}

// history returns an honest peer's announces over a few runs.
func (cl client) history(random *rand.Rand) (sent []arrival) {
	nowMs, left, key := int64(1), random.Int64N(2)*(1<<34), uint64(1)
	var a model.Announce
	send := func(event model.Event) {
		if cl.rotatesKeys && random.IntN(3) > 0 {
			key += 2
		}
		a.Event, a.Left, a.Key = event, left, key
		if cl.numbers {
			a.Seq++
		}
		sent = append(sent, arrival{nowMs, a})
	}
	for range 1 + random.IntN(4) {
		a.Uploaded, a.Downloaded = 0, 0
		if cl.keyPerRun {
			key += 2
		}
		send(started)
		for n := 1 + random.IntN(6); n > 0; n-- {
			nowMs += intervalMs/2 + random.Int64N(intervalMs)
			got := min(left, random.Int64N(1<<32))
			a.Uploaded, a.Downloaded, left = a.Uploaded+1+random.Int64N(1<<30), a.Downloaded+got, left-got
			if n > 1 {
				send(none)
			}
		}
		send(stopped)
		nowMs += 1000 + random.Int64N(2)*random.Int64N(4*intervalMs)
	}
	return sent
}

func (n network) deliver(random *rand.Rand, sent []arrival) []arrival {
	var arrived []arrival
	for i, a := range sent {
		if a.Event == stopped && random.IntN(100) < n.stopsLost {
			continue
		}
		if i > 0 && random.IntN(100) < n.delayed {
			a.atMs += random.Int64N(graceMs)
		}
		arrived = append(arrived, a)
		if random.IntN(100) < n.copied {
			arrived = append(arrived, arrival{a.atMs + random.Int64N(900), a.Announce})
		}
		if random.IntN(100) < n.replayed {
			arrived = append(arrived, arrival{a.atMs + random.Int64N(12*intervalMs), a.Announce})
		}
	}
	slices.SortStableFunc(arrived, func(a, b arrival) int { return cmp.Compare(a.atMs, b.atMs) })
	return arrived
}

func TestGeneratedHistories(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const histories = 20_000
	replays := network{copied: 20, replayed: 30}
	delays := network{copied: 20, replayed: 30, delayed: 20}
	losses := network{copied: 20, replayed: 30, delayed: 20, stopsLost: 20}
	for _, test := range []struct {
		name string
		client
		network
		// The most histories that may come out too low, and too high.
		lowMax, highMax int
	}{
		{"one key, replays", client{}, replays, 0, 0},
		{"one key, delays", client{}, delays, 400, 20},
		{"one key, lost stops", client{}, losses, 4000, 20},
		{"key per run, replays", client{keyPerRun: true}, replays, 0, 0},
		{"key per run, delays", client{keyPerRun: true}, delays, 0, 0},
		{"rotating key, replays", client{rotatesKeys: true}, replays, 0, 0},
		{"rotating key, delays", client{rotatesKeys: true}, delays, 2000, 20},
		{"seq, delays", client{numbers: true}, delays, 0, 0},
		{"seq, lost stops", client{numbers: true}, losses, 0, 0},
	} {
		low, high := 0, 0
		for seed := range uint64(histories) {
			random := rand.New(rand.NewPCG(seed, 1))
			sent := test.history(random)
			arrived := test.deliver(random, sent)
			uploaded, downloaded := reported(sent, arrived)
			cut := random.IntN(len(arrived)) + 1
			k := new(counter).feed(arrived[:cut]...)
			k.restart(t)
			k.feed(arrived[cut:]...)
			if k.uploaded > uploaded || k.downloaded > downloaded {
				high++
			} else if k.uploaded < uploaded || k.downloaded < downloaded {
				low++
			}
		}
		t.Logf("%s: %d too low and %d too high of %d", test.name, low, high, histories)
		if low > test.lowMax || high > test.highMax {
			t.Errorf("%s: at most %d may be too low and %d too high", test.name, test.lowMax, test.highMax)
		}
	}
}

// reported is the naive twin: it knows each announce's run, and sums each run's
// highest counters among those that arrived.
func reported(sent, arrived []arrival) (uploaded, downloaded int64) {
	var up, down int64
	for _, a := range sent {
		if a.Event == started {
			uploaded, downloaded, up, down = uploaded+up, downloaded+down, 0, 0
		}
		if slices.ContainsFunc(arrived, func(b arrival) bool { return b.Announce == a.Announce }) {
			up, down = a.Uploaded, a.Downloaded
		}
	}
	return uploaded + up, downloaded + down
}

// With seq the total must not depend on the order of arrival at all.
func TestNumberedAnnouncesInAnyOrder(t *testing.T) {
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 2))
		sent := client{numbers: true}.history(random)
		arrived := network{copied: 30}.deliver(random, sent)
		rest := arrived[1:]
		random.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
		uploaded, downloaded := reported(sent, arrived)
		k := new(counter)
		for _, a := range arrived {
			k.feed(a)
			if k.uploaded > uploaded {
				t.Fatalf("seed %d: %d counted on the way to %d", seed, k.uploaded, uploaded)
			}
		}
		if k.uploaded != uploaded || k.downloaded != downloaded || k.record().rare != 0 {
			t.Fatalf("seed %d: counted %d and %d, want %d and %d", seed, k.uploaded, k.downloaded, uploaded, downloaded)
		}
	}
}

func TestMissingNumbersCostBoundedMemory(t *testing.T) {
	k := new(counter).feed(numbered(1, started, 0))
	for i := range int64(10 * sequence.StepsMax) {
		k.feed(numbered(uint64(3+2*i), none, 10*(i+1)))
	}
	if steps := k.memory.rare.at(k.record().rare).gaps.Waiting(); steps != sequence.StepsMax || k.uploaded != 100*sequence.StepsMax {
		t.Errorf("%d steps wait, and %d bytes were counted", steps, k.uploaded)
	}
}
