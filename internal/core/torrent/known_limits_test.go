package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Every run's stopped is missing, and then the first one comes.
func TestKnownBugASeqThatWasGivenUpIsRefused(t *testing.T) {
	var history []said
	for range 2 * sequence.WaitingMax {
		history = append(history, said{0, 1, start, 0, 0, 0}, said{0, 1, stop, 100, 0, 0})
	}
	r, sent := newRig(t, usualIntervalMs), numbered(history...)
	for i := 0; i < len(sent); i += 2 {
		r.mustAnnounce(&sent[i].Announce)
	}
	_, err := r.announce(&sent[1].Announce)
	got := r.totals().uploaded
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 100, Worst: 0}, "%d bytes of 100 count, and the reply is %v", got, err)
}
