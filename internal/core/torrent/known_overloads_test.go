package torrent_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// An honest seeder's refused leecher sends the same, as in TestAShortageOfMemoryExcusesOnlyTheRefusedTorrents.
func TestKnownBugAnAccomplicesRefusedPeerExcusesAFaker(t *testing.T) {
	explained := claimsAfterAShortage(t, seeder(1, 1).InfoHash, 2)
	knownbug.ExpectUnsized(t, !slices.Contains(explained, true), "of the faker's held claims these are explained: %v", explained)
}
