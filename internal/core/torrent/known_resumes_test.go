package torrent_test

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// libtorrent sends each request from both addresses at once. The first start of its second run has failed, or the stopped before it.
func TestKnownBugLibtorrentWithTwoAddressesLosesARun(t *testing.T) {
	for steps, mebibytes := range map[string]int64{
		"0 a started 0, 1800 a - 60, 2000 a stopped 100, 2500 a started 6, 4300 a - 200, 5000 a stopped 300": 400,
		"0 a started 0, 1800 a - 60, 2500 a started 0, 4300 a - 200, 5000 a stopped 300":                     360,
	} {
		requireCount(t, mebibytes<<20, stepsOf(t, libtorrent, steps))
		var requests []request
		for _, q := range stepsOf(t, libtorrent, steps) {
			twin := q
			twin.Addr, twin.atMs, twin.serial = secondAddress, q.atMs+2, q.serial+100
			requests = append(requests, q, twin)
		}
		expectMiscount(t, mebibytes<<20, requests)
	}
}

// Its first start at the new address has failed, and the repeat has bytes and no id.
func TestKnownBugAria2ThatResumesAtANewAddressLosesBytes(t *testing.T) {
	const steps = "0 a started 0, 1000 a stopped 100, edit, 2000 a started 40, 3800 a - 70, 4000 a stopped 90"
	requireCount(t, 190<<20, stepsOf(t, "A2-1-36-", steps))
	requests := stepsOf(t, "A2-1-36-", steps)
	for i := 2; i < len(requests); i++ {
		requests[i].Addr = secondAddress
	}
	expectMiscount(t, 190<<20, requests)
}

// The stopped has failed. rTorrent's start has too, and libtorrent is not heard at the backup again.
func TestKnownBugAResumeThatOnlyABackupURLHearsLosesARun(t *testing.T) {
	expectMiscount(t, 400<<20, stepsOf(t, "-lt0D80-", "0 a started 0, 1800 a - 100, 1830 b - 0, 3630 b - 200, 4000 b stopped 300"))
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
