package torrent_test

import (
	"testing"
)

// Debian's clients have sent these, and followed the last request's redirect (TestAnOvertakenRequestOfARealClientAddsNothing).
func TestTheTicketOfAnOvertakenRequestOpensNoRun(t *testing.T) {
	// The torrent is removed while an announce is under way.
	requireCount(t, 17, requestsOf(transmission, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 10, 0, 0},
		said{3620, 1, stop, 17, 0, 0}, said{3625, 1, periodic, 12, 0, 0}))
	// It is paused then, and its URLs are edited. Its next run uploads 5 bytes.
	requireCount(t, 17, requestsOf(libtorrent, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 10, 0, 0},
		said{3604, 1, start, 0, 0, 0}, said{3606, 1, stop, 5, 0, 0}, said{3609, 1, periodic, 12, 0, 0}))
}

func TestQuickRunsWithoutTrackerIDsKeepTheirSnatch(t *testing.T) {
	var lost []string
	eachReplay(t, func(r *recording, p replay, name string) {
		if losesWithoutATwin.MatchString(name) && p.play(t, p.paced(r)).snatches < r.told.snatches {
			lost = append(lost, name)
		}
	})
	if len(lost) > 0 {
		t.Errorf("these lack a snatch: %v", lost)
	}
}
