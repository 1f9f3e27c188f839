package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugACopiedStartListsADeafClientThatHasStopped(t *testing.T) {
	requests := requestsOf("", said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0}, said{2000, 1, start, 0, 0, 0})
	seeders, _ := rolesAfter(t, after(requests, copyOf(0, 2)))
	knownbug.Expect(t, seeders, knownbug.Bound[int64]{Right: 0, Worst: 1}, "%d seeders are listed", seeders)
}
