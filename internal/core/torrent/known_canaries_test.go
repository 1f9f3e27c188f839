package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugAGhostThatAsksForFewPeersIsToldNoCanary(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	r.offerCanaries(3)
	r.mustAnnounce(privatePeer(1, 0))
	plain, ghost := privatePeer(2, terms.Size), privatePeer(3, terms.Size)
	if told := r.canariesFor(plain); len(told) != 2 {
		t.Fatalf("a plain leecher is told %v", told)
	}
	ghost.NumWant = 3
	told := r.canariesFor(ghost)
	knownbug.ExpectUnsized(t, len(told) == 2, "it is told %d canaries", len(told))
}
