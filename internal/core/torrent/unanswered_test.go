package torrent_test

import (
	"math/rand/v2"
	"testing"
)

// Refusals bring no tracker id, and these runs are too close for tickets to order them.
func TestARefusedClientsQuickRunsAllCount(t *testing.T) {
	requests := echoed(libtorrent, said{0, 1, start, 0, 0, 0}, said{2, 1, periodic, 4000, 0, 0}, said{4, 1, stop, 5000, 0, 0},
		said{5, 1, start, 0, 0, 0}, said{12, 1, stop, 600, 0, 0}, said{14, 1, start, 0, 0, 0}, said{24, 1, periodic, 700, 0, 0}, said{34, 1, periodic, 2000, 0, 0})
	for i := 2; i < len(requests); i++ {
		requests[i].CountOnly = true
	}
	if got := newRig(t, 10_000).playToTheEnd(requests, -1).uploaded; got != 7600 {
		t.Errorf("counted %d of 7600", got)
	}
}

// Only the first two replies are read, and the later requests come in any order.
func TestARefusedClientsRunsNeverCountTooMuch(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 2))
		up := 1 + random.Int64N(50)
		history, moved := []said{{0, 1, start, 0, 0, 0}, {0, 1, periodic, up, 0, 0}}, up
		for range 2 + random.IntN(6) {
			rise := random.Int64N(30)
			up, moved = up+rise, moved+rise
			if history = append(history, said{0, 1, periodic, up, 0, 0}); random.IntN(2) == 0 {
				history[len(history)-1].event, up = stop, 0
				history = append(history, said{0, 1, start, 0, 0, 0})
			}
		}
		refused := history[2:]
		random.Shuffle(len(refused), func(i, j int) { refused[i], refused[j] = refused[j], refused[i] })
		for i := range history {
			history[i].atSec = int64(2 * i)
		}
		requests := echoed(libtorrent, history...)
		for i := range requests[2:] {
			requests[2+i].CountOnly = true
		}
		if got := newRig(t, 10_000).play(requests, -1).uploaded; got > moved {
			t.Fatalf("seed %d: counted %d of %d in %v", seed, got, moved, history)
		}
	}
}
