package torrent_test

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// countedElsewhere imports a row with 1,000 bytes, and returns what counts of 9,000 that another address reports.
func countedElsewhere(t *testing.T, stored netip.AddrPort) int64 {
	r, a := newSiteRig(t), peerOf(1, 1)
	a.Addr = stored
	r.importPeers(saying(a, 0, 1000, 0, 0))
	a.Addr = addrOf(7)
	for range 4 {
		r.pass(usualIntervalMs)
		r.send(saying(a, 0, 9000, 0, 0), 0)
	}
	return r.totals().uploaded
}

func TestKnownBugADeafImportedClientAtANewAddressLosesItsFirstRise(t *testing.T) {
	got := countedElsewhere(t, peerOf(1, 1).Addr)
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 8000, Worst: 0}, "%d bytes of 8000 count", got)
}

func TestKnownBugAReplayCountsFromAHiddenMembersImportedRow(t *testing.T) {
	got := countedElsewhere(t, netip.AddrPortFrom(netip.IPv4Unspecified(), 0))
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 0, Worst: 8000}, "%d bytes count that the old tracker has paid", got)
}

// It went back to the old tracker, and took its next peer id there. That tracker has paid its row.
func TestKnownBugACopyUsesUpATransmissionsRowOfASecondMove(t *testing.T) {
	counted := func(copied bool) int64 {
		r, first := newSiteRig(t), saying(peerOf(1, 1), 0, 100, 0, 0)
		copy(first.PeerID[:], transmission)
		r.importPeers(first)
		r.send(first, 0)
		r.pass(usualIntervalMs)
		a := saying(first, 0, 400, 0, 0)
		a.PeerID[19]++
		r.importPeers(a)
		if copied {
			r.send(first, 0)
		}
		for _, a.Uploaded = range []int64{460, 800} {
			r.pass(usualIntervalMs / 2)
			r.send(a, 0)
		}
		return r.totals().uploaded
	}
	expectNumber(t, "bytes without the copy", counted(false), 400)
	got := counted(true)
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 400, Worst: 800}, "counted %d of 400", got)
}
