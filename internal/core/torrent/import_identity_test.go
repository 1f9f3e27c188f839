package torrent_test

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAnImportedTransmissionsStoppedCountsUnderItsNextId(t *testing.T) {
	for addr, want := range map[netip.AddrPort]int64{
		peerOf(1, 1).Addr: 700, netip.AddrPortFrom(netip.IPv4Unspecified(), 0): 700, addrOf(7): 0,
	} {
		r, a := newSiteRig(t), peerOf(1, 1)
		copy(a.PeerID[:], "-TR3000-")
		row := saying(a, 0, 1000, 0, 0)
		row.Key, row.Addr = 0, addr
		r.importPeers(row)
		r.pass(usualIntervalMs / 3)
		a.PeerID[19] = 'x'
		for range 2 {
			r.send(saying(a, model.EventStopped, 1700, 0, 0), 0)
		}
		r.send(started(a), 0)
		if got := r.totals(); got.uploaded != want {
			t.Errorf("imported at %v, %d bytes of %d count", addr, got.uploaded, want)
		}
	}
}

func TestASecondImportMovesTheBaseOfAPeerInTheColdLog(t *testing.T) {
	r, silent, heard := newSiteRig(t), peerOf(1, 1), peerOf(2, 1)
	r.importPeers(saying(silent, 0, 1000, 0, 0), saying(heard, 0, 1000, 0, 0))
	r.send(saying(heard, 0, 1000, 0, 0), 0)
	for range 10 {
		r.pass(usualIntervalMs)
	}
	if r.keeps(silent.PeerID[:]) {
		t.Fatal("the record has not retired")
	}
	r.importPeers(saying(silent, 0, 5000, 0, 0), saying(heard, 0, 5000, 0, 0))
	for a, want := range map[model.Announce]int64{silent: 1, heard: 4001} {
		if r.send(saying(a, 0, 5001, 0, 0), 0); r.totals().uploaded != want {
			t.Errorf("member %d does not have %d bytes", a.Member, want)
		}
	}
}
