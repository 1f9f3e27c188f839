package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Level 3 counts most of these exactly. The ordinary tests of the same histories allow a loss, or have changed the history.

// The second tier is first heard by its late stopped. Up to that, one URL and two plain runs send the same.
func TestKnownBugADeafTransmissionWithTwoTiersUnderOneNameCountsTooMuch(t *testing.T) {
	requests := requestsOf(transmission, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0},
		said{905, 2, start, 0, 0, 0}, said{1230, 2, stop, 110, 0, 0}, said{2700, 2, periodic, 30, 0, 0})
	got := newRig(t, usualIntervalMs).play(requests, -1).uploaded
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 130, Worst: 240}, "counted %d of 130", got)
}

// Its URLs never change. checkTieredHistories allows it a loss of 4%.
func TestKnownBugADeafTransmissionLosesBytesWithoutFaults(t *testing.T) {
	t.Parallel()
	const seeds = 110
	var histories, low int
	for _, h := range tieredClients {
		if h.echoes = true; !h.keepsItsIDs() || h.fails {
			continue
		}
		h.echoes = false
		for seed := range uint64(seeds) {
			_, want, got := h.play(t, seed)
			if histories++; want.exceeds(got) {
				low++
			}
		}
	}
	knownbug.Expect(t, low, knownbug.Bound[int]{Worst: histories * 22 / 100}, "%d of %d histories are too low", low, histories)
}

// The oracle's twins of these are no histories of real clients, or it finds none.
func TestKnownBugResumesAtABackupURLLoseBytesWithoutARealTwin(t *testing.T) {
	// The twins ignore left, so they do not have the same requests.
	for _, c := range []struct {
		mebibytes knownbug.Bound[int64]
		steps     string
		lefts     []int64
	}{
		{knownbug.Bound[int64]{Right: 230, Worst: 130}, "0 a started 0, 900 a stopped 100, 905 a started 0, 1230 b stopped 130", []int64{900, 800, 800, 668}},
		{knownbug.Bound[int64]{Right: 8, Worst: 4}, "0 a started 0, 20 a stopped 4, 35 b started 0, 36 b stopped 4", []int64{900, 896, 896, 892}},
	} {
		got := newRig(t, usualIntervalMs).play(asLeecher(stepsOf(t, transmission4, c.steps), c.lefts...), -1).downloaded >> 20
		knownbug.Expect(t, got, c.mebibytes, "counted %d MiB of %d", got, c.mebibytes.Right)
	}
}

// A start has no bytes from before its peer id, so no history with these requests has fewer than 60.
func TestKnownBugAStoppedAheadOfItsRunLosesBytes(t *testing.T) {
	expectLoss(t, 70, 50, after(requestsOf(transmission, said{0, 1, start, 0, 0, 0}, said{900, 1, periodic, 20, 0, 0},
		said{1000, 2, stop, 50, 0, 0}, said{1001, 2, start, 0, 0, 0}, said{1020, 2, periodic, 40, 0, 0}), sentAt(3, 950), sentAt(4, 980)))
}
