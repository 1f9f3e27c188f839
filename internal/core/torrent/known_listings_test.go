package torrent_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Its client has never been redirected. One that follows no redirect sends the same when it resumes.
func TestKnownBugACopiedStartListsADeafClientThatHasStopped(t *testing.T) {
	requests := requestsOf("", said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0}, said{2000, 1, start, 0, 0, 0})
	resumed := after(slices.Clone(requests), followsNoRedirect)
	countTwins(t, after(slices.Clone(requests), replyLost(2)), resumed)
	seeders, _ := rolesAfter(t, after(requests, copyOf(0, 2)))
	knownbug.Expect(t, seeders, knownbug.Bound[int64]{Right: 0, Worst: 1}, "%d seeders are listed", seeders)
}

// Only the lost cluster heard its completed, and its client has restarted since.
func TestKnownBugADownloadThatFinishedJustAfterABackupMakesNoSnatch(t *testing.T) {
	r := newSiteRig(t)
	leecher := r.launch("-qB4520-", 1)
	leecher.say(start, 0, 1000)
	leecher.say(periodic, 999, 1)
	r.restore(100, 60_000)
	r.launch("-qB4520-", 2).say(start, 0, 0)
	got := r.totals().snatches
	knownbug.ExpectUnsized(t, got == 1, "%d snatches count", got)
}

func TestKnownBugAPeerThatStoppedAfterABackupIsListedAgain(t *testing.T) {
	r, a := newRig(t, usualIntervalMs), seeder(1, 1)
	r.mustAnnounce(a)
	r.restore(100, 60_000) // which loses the minute in which it stopped
	listed := len(r.listedPeersOf(a.InfoHash).Peers)
	knownbug.Expect(t, listed, knownbug.Bound[int]{Right: 0, Worst: 1}, "%d peers are listed", listed)
}
