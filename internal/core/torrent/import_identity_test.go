package torrent_test

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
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
	for a, want := range map[model.Announce]int64{silent: 1, heard: 1} {
		if r.send(saying(a, 0, 5001, 0, 0), 0); r.totals().uploaded != want {
			t.Errorf("member %d does not have %d bytes", a.Member, want)
		}
	}
}

func TestAnInactivePeerIsImportedAsABaseThatItsRunGoesOnFrom(t *testing.T) {
	for _, client := range []string{"-qB4600-", "-TR4050-", "-lt0D80-"} {
		for _, intervals := range []int{0, 10} {
			r, a := newSiteRig(t), peerOf(1, 1)
			copy(a.PeerID[:], client)
			r.importPeers(saying(a, model.EventStopped, 1000, 0, 0))
			peers := call(r.rig, torrent.ReadChanges, torrent.ChangesRequest{Limit: 10}).Peers
			if len(peers) != 1 || peers[0].Active || peers[0].Refused {
				t.Errorf("%s is shown as %+v", client, peers)
			}
			for range intervals {
				r.pass(usualIntervalMs)
			}
			for _, uploaded := range []int64{1700, 1800} {
				r.pass(usualIntervalMs)
				r.send(saying(a, 0, uploaded, 0, 0), 0)
			}
			if got := r.totals().uploaded; got != 800 || r.listed(1) != 1 {
				t.Errorf("after %d intervals %s has %d bytes of 800, and %d listed peers", intervals, client, got, r.listed(1))
			}
		}
	}
}

func TestAnInactiveTransmissionsStoppedCountsUnderItsNextId(t *testing.T) {
	r, a := newSiteRig(t), peerOf(1, 1)
	copy(a.PeerID[:], "-TR3000-")
	row := saying(a, model.EventStopped, 1000, 0, 0)
	row.Key = 0
	r.importPeers(row)
	a.PeerID[19] = 'x'
	for range 2 {
		r.pass(usualIntervalMs / 3)
		r.send(saying(a, model.EventStopped, 1700, 0, 0), 0)
	}
	if got := r.totals(); got.uploaded != 700 {
		t.Errorf("%d bytes of 700 count", got.uploaded)
	}
}

// The client crashed. If it was a leecher, it finished its download in a later run at the other tracker.
func TestAnInactiveImportSaysNothingOfALaterLaunch(t *testing.T) {
	a := peerOf(1, 1)
	copy(a.PeerID[:], "-TR3000-")
	for _, row := range []model.Announce{saying(a, model.EventStopped, 1000, 0, 0), saying(a, model.EventStopped, 0, 50, 5)} {
		r := newSiteRig(t)
		row.Key = 0
		r.importPeers(row)
		for _, next := range []model.Announce{saying(a, model.EventStarted, 0, 0, 0), saying(a, model.EventStopped, 1700, 0, 0)} {
			r.pass(usualIntervalMs / 3)
			next.PeerID[19] = 'x'
			r.send(next, 0)
		}
		if got := r.totals(); got.uploaded != 1700 || got.snatches != 0 {
			t.Errorf("after a row that lacks %d bytes, %d of 1700 count, and %d snatches", row.Left, got.uploaded, got.snatches)
		}
	}
}

func TestAnInactiveImportLeavesTheLivePeerAtItsEndpointListed(t *testing.T) {
	live, inactive := peerOf(1, 1), saying(peerOf(1, 2), model.EventStopped, 0, 0, 0)
	inactive.Addr = live.Addr
	for _, rows := range [][]model.Announce{{live, inactive}, {inactive, live}} {
		r := newSiteRig(t)
		r.importPeers(rows...)
		if peers := call(r.rig, torrent.Peers, torrent.PeersRequest{Member: 1}).Peers; len(peers) != 1 || peers[0].PeerID != live.PeerID {
			t.Errorf("the list is %v", peers)
		}
	}
}

func TestAnInactiveImportIsNoBaseForALaunchThatWasPaidElsewhere(t *testing.T) {
	r, a := newSiteRig(t), peerOf(1, 1)
	copy(a.PeerID[:], "-TR3000-")
	crashed, later := saying(a, model.EventStopped, 0, 100, 900), saying(a, 0, 5000, 900, 0)
	crashed.Key, later.Key, later.Addr, later.PeerID[19] = 0, 0, addrOf(7), 'x'
	r.importPeers(crashed, later)
	a.PeerID[19] = 'y'
	r.pass(usualIntervalMs / 3)
	r.send(saying(a, model.EventStopped, 5100, 900, 0), 0)
	if got := r.totals(); got.uploaded > 100 || got.downloaded+got.snatches != 0 {
		t.Errorf("%+v count, of 100 bytes of upload", got)
	}
}

func TestInactiveImportsLeaveRoomForALivePeer(t *testing.T) {
	r, live := newSiteRig(t), peerOf(1, 1)
	var rows []model.Announce
	for n := range 250 {
		row := saying(live, model.EventStopped, 5, 0, 0)
		row.Addr, row.PeerID[0], row.PeerID[19] = addrOf(1000+n), 'x', byte(n)
		rows = append(rows, row)
	}
	r.importPeers(append(rows, saying(live, 0, 1000, 0, 0))...)
	r.pass(usualIntervalMs / 3)
	r.send(saying(live, 0, 1700, 0, 0), 0)
	if got := r.totals(); got.uploaded != 700 {
		t.Errorf("%d bytes of 700 count", got.uploaded)
	}
}

func TestAClientThatWasImportedAsStoppedMayResumeAtOnce(t *testing.T) {
	for _, client := range []string{"-qB4600-", "-TR4050-", "-lt0D80-"} {
		r, a := newSiteRig(t), peerOf(1, 1)
		copy(a.PeerID[:], client)
		r.importPeers(saying(a, model.EventStopped, 500, 0, 0))
		resumed := r.admit(started(a), 0)
		for _, resumed.Uploaded = range []int64{0, 4, 8} {
			r.pass(1000)
			r.echo(resumed)
			resumed.Event = model.EventNone
		}
		if got := r.totals().uploaded; got != 8 {
			t.Errorf("%s: %d bytes of 8 count", client, got)
		}
	}
}
