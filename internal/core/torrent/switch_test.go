package torrent_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// countAcrossSwitch has level 2 count the requests before a position, and level 3 the rest.
func countAcrossSwitch(t *testing.T, requests []request, at int) totals {
	r, requests := newSecondLevelRig(t), slices.Clone(requests)
	got := r.play(requests[:at], -1)
	r.raiseToLevel3()
	return got.plus(r.play(requests[at:], -1))
}

// The switch comes before each request in turn, also between the two tiers' reports of one pause.
func TestTransmissionsTiersCountOnceAcrossTheSwitchOfLevel(t *testing.T) {
	for _, prefix := range []string{third, fourth} {
		for _, h := range []tierHabits{{tiers: 1}, {tiers: 2}, {tiers: 2, slow: true}} {
			h.prefix, h.echoes = prefix, true
			for _, seed := range []uint64{21, 108, 109} {
				sent := h.history(rand.New(rand.NewPCG(seed, 27))).sent
				for at := range sent {
					if got, want := countAcrossSwitch(t, sent, at), told(sent); got.uploaded != want.uploaded || got.downloaded != want.downloaded {
						t.Errorf("%+v, seed %d, switched before %d: counted %v, want %v", h, seed, at, got, want)
					}
				}
			}
		}
	}
}

// leastAcrossLevel4 has the switch come before each request in turn, and returns the lowest count from level 3.
// No count from either earlier level may pass the truth.
func leastAcrossLevel4(t *testing.T, requests []request, truth int64) int64 {
	least := truth
	for at := range len(requests) + 1 {
		fromSecond, fromThird := countAcrossLevel4(t, model.Level2, requests, at).uploaded, countAcrossLevel4(t, model.Level3, requests, at).uploaded
		if least = min(least, fromThird); max(fromSecond, fromThird) > truth {
			t.Errorf("switched before %d: counted %d and %d of %d", at, fromSecond, fromThird, truth)
		}
	}
	return least
}

// aShortRunAtABackupURL has runs of 220, 25 and 455 bytes.
func aShortRunAtABackupURL() []request {
	requests := echoed(transmission4, said{0, 1, start, 0, 0, 0}, said{340, 1, stop, 220, 0, 0}, said{341, 1, start, 0, 0, 0},
		said{443, 1, stop, 25, 0, 0}, said{651, 1, start, 0, 0, 0}, said{1475, 1, stop, 455, 0, 0}, said{1476, 1, start, 0, 0, 0})
	toSecondURL(3, 4)(requests)
	return requests
}

func TestTheSwitchOfLevelCostsAFailoverNothingMore(t *testing.T) {
	requests := aShortRunAtABackupURL()
	alone := newRig(t, usualIntervalMs).play(requests, -1)
	if got := leastAcrossLevel4(t, requests, 700); got < max(675, alone.uploaded) {
		t.Errorf("counted %d, and level 4 by itself %d", got, alone.uploaded)
	}
}

func TestASlowTiersStartAtTheSwitchOfLevelCountsBytesOnce(t *testing.T) {
	requests := stepsOf(t, transmission4, "0 a started 0, 2 a - 110, 13 b started 0, 15 a stopped 220, 16 b - 110, 18 a started 0, 20 b stopped 220")
	if got := leastAcrossLevel4(t, requests, 220<<20) >> 20; got != 220 {
		t.Errorf("counted %d of 220", got)
	}
}

// Runs of two rises follow each other within seconds. The client echoes as soon as it is given an id.
func TestAKeyedRunAtTheSwitchFromLevel2LosesNoByte(t *testing.T) {
	const runs, runBytes = 6, 2000
	var mostLost int64
	for at := range 3 * runs {
		r, a := newRigAt(t, model.Level2, usualIntervalMs), seeder(1, 1)
		var want int64
		for i := range 3 * runs {
			if r.pass(1000); i == at {
				r.raiseToLevel4()
			}
			a.Key, a.Event = uint64(1+i/3), []model.Event{model.EventStarted, model.EventNone, model.EventStopped}[i%3]
			a.Uploaded = int64(i%3) * (runBytes/2 + int64(i/3)*runBytes)
			if r.echo(a); a.Event == model.EventStopped {
				want += a.Uploaded
			}
		}
		got := r.totals().uploaded
		if mostLost = max(mostLost, want-got); got > want {
			t.Errorf("switched before %d: counted %d of %d", at, got, want)
		}
	}
	if mostLost != 0 {
		t.Errorf("up to %d bytes are lost", mostLost)
	}
}
