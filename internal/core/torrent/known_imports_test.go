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

// Its sender follows the redirect, as the client of TestAHiddenMembersClientCountsFromItsRow does.
func TestKnownBugAReplayCountsFromAHiddenMembersImportedRow(t *testing.T) {
	got := countedElsewhere(t, netip.AddrPortFrom(netip.IPv4Unspecified(), 0))
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 0, Worst: 8000}, "%d bytes count that the old tracker has paid", got)
}
