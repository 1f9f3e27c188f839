package torrent_test

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The stopped has failed, and libtorrent is not heard at the backup again.
func TestKnownBugAResumeThatOnlyABackupURLHearsLosesARun(t *testing.T) {
	expectMiscount(t, 400<<20, stepsOf(t, libtorrent, "0 a started 0, 1800 a - 100, 1830 b started 0, 3630 a started 200, 4000 a stopped 300"))
}

// The note of the first id's seq has the same 31-bit key as that of the second one's marks.
func TestKnownBugNotesOfTwoPeerIDsCanCollidePastTheQuota(t *testing.T) {
	count := func(second int) int64 {
		r := newQuotaRig(t, 8)
		say := func(id int, seq uint64, event model.Event, uploaded int64) {
			a := seeder(1, 1)
			copy(a.PeerID[:], fmt.Sprintf("-qB4520-%012d", id))
			a.Key, a.Seq, a.Event, a.Uploaded = uint64(id), seq, event, uploaded
			r.nowMs += 1000
			r.mustAnnounce(a)
		}
		for id := range 20 {
			say(id+1, 0, start, 0)
		}
		for _, id := range []int{44312, second, 50000} {
			say(id, 1, start, 0)
			say(id, 2, periodic, 30)
			say(id, 3, stop, 100)
		}
		say(44312, 2, periodic, 30)
		return r.totals().uploaded
	}
	if got := count(46824); got != 300 {
		t.Fatalf("counted %d of 300 with another second id", got)
	}
	got := count(46823)
	knownbug.Expect(t, got == 300, "counted %d of 300", got)
}
