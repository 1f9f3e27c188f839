package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The shard still remembers the peer, since its horizon leaves the outage out. The directory's does not.
func TestKnownBugALongOutageEndsTheCountingUnderAReplacedPasskey(t *testing.T) {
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
	if got := uploadAfter(2 * model.DayMs); got != 100 {
		t.Fatalf("after two days, %d of 100 bytes count", got)
	}
	got := uploadAfter(4 * model.DayMs)
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 100}, "after four days, %d of 100 bytes count", got)
}

// The shard takes no announce until that command has ended.
func TestKnownBugASplitCopiesEveryMovingPeerInOneCommand(t *testing.T) {
	copiedBytes := func(torrents int) int {
		r := newRig(t, usualIntervalMs)
		r.fill(torrents)
		return len(call(r, torrent.Split, fsm.Split{Number: 1}))
	}
	small, large := copiedBytes(40), copiedBytes(400)
	knownbug.ExpectUnsized(t, large < 2*small, "it copies %d bytes, and %d for ten times the peers", small, large)
}
