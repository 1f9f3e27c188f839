package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Both waited for one election, and come in the order in which they were sent.
func TestKnownBugTheSecondOfTwoOverdueAnnouncesIsRefused(t *testing.T) {
	r := newBriefRig(t)
	if err := r.overdue(qBittorrent(model.EventNone, 200)); err != nil {
		t.Fatal(err)
	}
	_, err := torrent.AnnounceOverdue.Call(r, group, &torrent.OverdueAnnounce{AgeMs: electionMs, Announce: *qBittorrent(model.EventStopped, 300)})
	knownbug.Expect(t, err == nil, "the second got: %v", err)
}
