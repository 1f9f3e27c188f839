package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestALongOutageLeavesTheCountingUnderAReplacedPasskey(t *testing.T) {
	uploadAfter := func(outageMs int64) int64 {
		r := newSiteRig(t)
		r.send(started(peerOf(1, 1)), 0)
		r.changeMember(directory.MemberChange{ID: 1, Passkey: new(passkeyOf(1, 1))})
		r.beDownFor(outageMs)
		_, err := directory.Expire.Call(r, fsm.Directory, &codec.Empty{})
		r.must(err)
		last := saying(peerOf(1, 1), model.EventStopped, 100, 0, 0)
		if _, err := r.directory.Authorize(&last, passkeyOf(1, 0)); err == nil || last.CountOnly {
			r.mustAnnounce(&last)
		}
		return r.totals().uploaded
	}
	for _, days := range []int64{2, 4} {
		if got := uploadAfter(days * model.DayMs); got != 100 {
			t.Errorf("after %d days, %d of 100 bytes count", days, got)
		}
	}
}
