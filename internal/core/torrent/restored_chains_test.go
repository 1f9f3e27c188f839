package torrent_test

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// aPausedDownload has 1000 bytes each way. Its client pauses halfway, and again when it is complete.
func aPausedDownload(prefix string) []request {
	history := []said{
		{0, 1, start, 0, 0, 1000}, {1800, 1, periodic, 100, 200, 800}, {2400, 1, stop, 150, 400, 600},
		{3000, 2, start, 0, 0, 600}, {4800, 2, periodic, 200, 300, 300}, {5400, 2, completed, 250, 600, 0}, {6000, 2, stop, 350, 600, 0},
		{6600, 3, start, 0, 0, 0}, {8400, 3, periodic, 200, 0, 0}, {9000, 3, stop, 400, 0, 0},
		{9600, 4, start, 0, 0, 0}, {11400, 4, periodic, 100, 0, 0},
	}
	for i := 0; prefix != transmission && i < len(history); i++ {
		history[i].id = 1
	}
	return requestsOf(prefix, history...)
}

// crossing is a client whose shard is restored from a backup.
type crossing struct {
	*rig
	id trackerID
	// rest is what it has yet to send, and backedUp the last that the backup has.
	rest     []request
	backedUp request
}

// eachCrossing backs up after each request of aPausedDownload, when the multiplier is downPercent,
// and restores just before each later one.
func eachCrossing(t *testing.T, downPercent model.Percent, check func(t *testing.T, c *crossing)) {
	for _, prefix := range []string{libtorrent, transmission, transmission4} {
		requests := aPausedDownload(prefix)
		for backup := 1; backup < len(requests); backup++ {
			for restore := backup; restore < len(requests); restore++ {
				t.Run(fmt.Sprint(prefix, backup, "-", restore), func(t *testing.T) {
					c := &crossing{rig: newHistoryRig(t), rest: aPausedDownload(prefix), backedUp: requests[backup-1]}
					c.send(backup, downPercent)
					snapshot := c.shard.Snapshot(nil)
					c.send(restore-backup, downPercent)
					c.rig = newHistoryRig(t)
					if err := c.shard.Restore(snapshot); err != nil {
						t.Fatal(err)
					}
					c.nowMs = epochMs + c.backedUp.atMs
					c.restore(downPercent, c.rest[0].atMs-c.backedUp.atMs-1)
					check(t, c)
				})
			}
		}
	}
}

func (c *crossing) next(downPercent model.Percent) *model.Announce {
	c.pass(epochMs + c.rest[0].atMs - c.nowMs)
	a := c.rest[0].Announce
	a.Terms.DownPercent = downPercent
	c.id.echoIn(&a)
	return &a
}

func (c *crossing) send(requests int, downPercent model.Percent) {
	for range requests {
		c.id = c.id.after(c.mustAnnounce(c.next(downPercent)))
		c.rest = c.rest[1:]
	}
}

func TestAPausedDownloadCountsOnceAcrossARestore(t *testing.T) {
	eachCrossing(t, 100, func(t *testing.T, c *crossing) {
		c.send(len(c.rest), 100)
		if got, want := c.totals(), (totals{1000, 1000, 1}); got != want {
			t.Errorf("counted %v, want %v", got, want)
		}
	})
}

func TestAPausedDownloadIsFreeOnlyAcrossTheRestore(t *testing.T) {
	eachCrossing(t, 100, func(t *testing.T, c *crossing) {
		c.deliver()
		left := c.rest[0].Left
		c.send(1, 100)
		if got := c.charged(); got != 0 {
			t.Errorf("until the restore %d bytes are charged", got)
		}
		c.send(len(c.rest), 100)
		if got := c.charged(); got != left {
			t.Errorf("after it %d bytes are charged, want %d", got, left)
		}
	})
}

func TestTrackerIDsCarryWhatALostClusterHeardHoweverSoonTheRestore(t *testing.T) {
	for _, prefix := range []string{libtorrent, transmission, transmission4} {
		lost, r := newHistoryRig(t), newHistoryRig(t)
		backedUp := []said{{0, 1, start, 0, 0, 0}, {1800, 1, periodic, 100, 0, 0}}
		r.converse(trackerID{}, prefix, backedUp...)
		id := lost.converse(trackerID{}, prefix, append(backedUp, said{1801, 1, periodic, 1000, 0, 0})...)
		r.isDownUntil(1802, true)
		r.converse(id, prefix, said{3600, 1, periodic, 1100, 0, 0}, said{4000, 1, stop, 1200, 0, 0})
		if got := r.totals().uploaded; got != 1200 {
			t.Errorf("%s: counted %d of 1200", prefix, got)
		}
	}
}

func TestAnOldTrackerIDDatesNoLaterDownloadFromTheBackup(t *testing.T) {
	for name, c := range map[string]struct {
		later []said
		want  int64
	}{
		"its chain has risen":  {[]said{{9000, 2, periodic, 0, 100, 900}, {10800, 3, stop, 0, 400, 600}}, 300},
		"its peer id is known": {[]said{{9000, 2, start, 0, 0, 1000}, {10800, 2, periodic, 0, 400, 600}}, 400},
	} {
		r := newHistoryRig(t)
		id := r.converse(trackerID{}, transmission, said{0, 1, start, 0, 0, 1000}, said{1800, 1, periodic, 50, 0, 1000})
		r.restore(0, usualIntervalMs)
		for _, s := range c.later {
			r.converse(id, transmission, s)
		}
		if got := r.charged(); got != c.want {
			t.Errorf("%s: %d bytes are charged, want %d", name, got, c.want)
		}
	}
}
