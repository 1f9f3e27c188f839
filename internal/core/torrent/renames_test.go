package torrent_test

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestALateCopyEndsNoRiseOfAClientWithAPeerIDForEachAnnounce(t *testing.T) {
	requireCount(t, 1300, after(requestsOf("-UT3550-", said{0, 1, start, 0, 0, 0}, said{1800, 2, periodic, 100, 0, 0}, said{3600, 3, periodic, 300, 0, 0},
		said{5400, 4, periodic, 600, 0, 0}, said{6100, 3, periodic, 300, 0, 0}, said{7200, 5, periodic, 900, 0, 0}, said{7700, 6, stop, 1300, 0, 0}), copyOf(2, 4)))
}

func TestANewPeerIDJustAfterAResumeLosesNoRise(t *testing.T) {
	for _, first := range []int64{100, 250} {
		requireCount(t, first+300, after(requestsOf("", said{0, 1, start, 0, 0, 0}, said{900, 1, stop, first, 0, 0},
			said{1000, 1, start, 0, 0, 0}, said{2800, 2, periodic, 200, 0, 0}, said{4600, 2, periodic, 300, 0, 0}), fromALog))
	}
}

func TestCopiesAddNothingForAClientThatChangesItsPeerID(t *testing.T) {
	t.Parallel()
	var all outcomes
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 62))
		var history []said
		var moved int64
		for s, runs := (said{id: 1}), 1+random.IntN(3); runs > 0; runs-- {
			s.atSec, s.event, s.up = s.atSec+600+random.Int64N(3000), start, 0
			for left := 1 + random.IntN(4); left >= 0; left-- {
				history = append(history, s)
				if left > 0 {
					s.atSec, s.id, s.event, s.up = s.atSec+1800, s.id+byte(random.IntN(2)), periodic, s.up+1+random.Int64N(1<<30)
				}
				if left == 1 {
					s.atSec, s.event = s.atSec-900, stop
				}
			}
			moved += s.up
		}
		sent := after(requestsOf("", history...), fromALog)
		got := newRig(t, usualIntervalMs).playToTheEnd(network{replayed: 20}.deliver(random, slices.Clone(sent), usualIntervalMs), len(sent)/2)
		if all.add(totals{uploaded: moved}, got); got.uploaded > moved {
			t.Errorf("seed %d: counted %d of %d", seed, got.uploaded, moved)
		}
	}
	t.Log(&all)
}
