package torrent_test

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// newHiddenRowRig has imported a row with 1,000 bytes and no address.
func newHiddenRowRig(t *testing.T) (*siteRig, model.Announce) {
	r, a := newSiteRig(t), peerOf(1, 1)
	row := saying(a, periodic, 1000, 0, 0)
	row.Addr = netip.AddrPortFrom(netip.IPv4Unspecified(), 0)
	r.importPeers(row)
	r.pass(usualIntervalMs / 2)
	return r, a
}

func TestAnUnreadReplayCountsNothingFromAHiddenMembersRow(t *testing.T) {
	for _, event := range []model.Event{periodic, stop} {
		r, a := newHiddenRowRig(t)
		for range 4 {
			r.mustAnnounce(r.admit(saying(a, event, 9000, 0, 0), 0))
			r.restart()
			r.pass(usualIntervalMs)
		}
		r.expectUploaded(0)
	}
}

func TestAHiddenMembersClientCountsFromItsRow(t *testing.T) {
	for _, event := range []model.Event{periodic, stop} {
		r, a := newHiddenRowRig(t)
		r.send(saying(a, event, 1700, 0, 0), 0)
		r.expectUploaded(700)
	}
	t.Run("it follows no redirect", func(t *testing.T) {
		r, a := newHiddenRowRig(t)
		a.Echo = r.mustAnnounce(r.admit(saying(a, periodic, 1700, 0, 0), 0)).Receipt
		r.restart()
		r.pass(usualIntervalMs)
		r.send(saying(a, periodic, 1750, 0, 0), 0)
		r.expectUploaded(750)
	})
}

func TestAnIdleImportedSeederAtANewAddressKeepsItsRecord(t *testing.T) {
	r, a := newSiteRig(t), saying(peerOf(1, 1), periodic, 1000, 0, 0)
	r.importPeers(a)
	a.Addr = addrOf(7)
	for _, a.Uploaded = range []int64{1000, 1000, 1000, 1000, 1200} {
		r.pass(usualIntervalMs)
		r.echo(&a)
		r.restart()
	}
	r.expectUploaded(200)
}
