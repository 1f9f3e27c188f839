package torrent_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The note does not say whose peer was refused, so that can be the faker's own second one.
func TestKnownBugAFakersOwnRefusedPeerExcusesItOnThatTorrent(t *testing.T) {
	explained := claimsAfterAShortage(t, seeder(1, 1).InfoHash)
	knownbug.ExpectUnsized(t, !slices.Contains(explained, true), "of the faker's held claims these are explained: %v", explained)
}
