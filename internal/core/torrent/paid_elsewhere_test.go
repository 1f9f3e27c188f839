package torrent_test

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// Each client has reported 2,000 bytes here when a further import comes.
func TestAnImportKeepsAClientThatWentBackFromCountingTwice(t *testing.T) {
	for name, c := range map[string]struct{ row, next, want int64 }{
		"it went on at the other tracker":     {5000, 5100, 110},
		"it resumed at the other tracker":     {300, 400, 110},
		"the row is of an earlier moment":     {1000, 2100, 110},
		"the row is of an earlier, large run": {9000, 2100, 110},
	} {
		for _, client := range importedClients {
			for _, intervals := range []int{1, 10} {
				r, a := newSiteRig(t), peerOf(1, 1)
				copy(a.PeerID[:], client)
				row := a
				row.Key = 0
				r.importPeers(saying(row, 0, 1000, 0, 0))
				r.follow(r.admit(saying(a, 0, 2000, 0, 0), 0))
				for range intervals {
					r.pass(usualIntervalMs)
				}
				r.totals()
				r.importPeers(saying(row, 0, c.row, 0, 0))
				r.restart()
				for _, uploaded := range []int64{c.next, c.next + 10} {
					r.pass(usualIntervalMs / 2)
					r.follow(r.admit(saying(a, 0, uploaded, 0, 0), 0))
				}
				// A Transmission's lower counter may be another tier's, and need not count.
				mayBeLow := a.PeerID.IsTransmission() && c.next < 2000
				if got := r.totals().uploaded; got > c.want || got < c.want && !mayBeLow {
					t.Errorf("%s, %s, after %d intervals: %d bytes of %d count", name, client, intervals, got, c.want)
				}
			}
		}
	}
}

func TestARepeatedImportTakesNothingFromALaterRun(t *testing.T) {
	r, row := newSiteRig(t), saying(peerOf(1, 1), 0, 100, 0, 0)
	r.importPeers(row)
	a := r.admit(row, 0)
	for _, next := range []said{{0, 0, periodic, 110, 0, 0}, {0, 0, stop, 120, 0, 0}, {0, 0, start, 0, 0, 0}, {0, 0, periodic, 5, 0, 0}, {0, 0, periodic, 300, 0, 0}} {
		r.pass(usualIntervalMs / 2)
		q := next.request("")
		a.Event, a.Uploaded = q.Event, q.Uploaded
		r.echo(a)
		r.importPeers(row)
	}
	expectNumber(t, "upload", r.totals().uploaded, 320)
}

func TestASecondMoveCountsFromItsOwnRows(t *testing.T) {
	for name, change := range map[string]func(*model.Announce){
		"the same client": func(*model.Announce) {},
		"a new address":   func(a *model.Announce) { a.Addr = addrOf(7) },
		"a new launch":    func(a *model.Announce) { a.PeerID[19] = 'x' },
	} {
		r, first := newSiteRig(t), saying(peerOf(1, 1), 0, 100, 100, 900)
		r.importPeers(first)
		r.send(first, 0)
		r.pass(usualIntervalMs)
		r.must(directory.ChangeRules.Do(r, directory.Act{}, &directory.RulesChange{MovingIn: new(true), Loading: new(true)}))
		call(r.rig, torrent.Unlist, r.directory.Unlistings(0))
		r.pass(1000)
		a := saying(first, 0, 400, 1000, 0)
		change(&a)
		r.importPeers(a)
		r.must(directory.ChangeRules.Do(r, directory.Act{}, &directory.RulesChange{MovingIn: new(false)}))
		r.send(first, 0) // a copy
		for _, a.Uploaded = range []int64{460, 800} {
			r.pass(usualIntervalMs / 2)
			r.send(a, 0)
		}
		if got := r.totals(); got != (totals{uploaded: 400}) {
			t.Errorf("%s: counted %v, want 400 bytes of upload", name, got)
		}
	}
}

func TestAMeasuredClientAtANewAddressCountsFromItsRowOnceItEchoes(t *testing.T) {
	for _, client := range importedClients {
		r, row := newSiteRig(t), peerOf(1, 1)
		copy(row.PeerID[:], client)
		r.importPeers(saying(row, 0, 1000, 100, 900))
		a := r.admit(saying(row, 0, 9000, 800, 200), 0)
		a.Addr, a.Terms.DownPercent = addrOf(7), 50
		for range 6 {
			r.echo(a)
			r.restart()
			r.pass(usualIntervalMs)
			a.Uploaded, a.Terms.DownPercent = a.Uploaded+10, 100
		}
		want := totals{uploaded: 8050, downloaded: 350}
		if client == "-XX1000-" { // two machines may share its peer id
			want = totals{uploaded: 50}
		}
		if got := r.priced(); got != want {
			t.Errorf("%s: priced at %v, want %v", client, got, want)
		}
	}
}

func TestASecondMachineAddsNothingToAHiddenMembersImportedRow(t *testing.T) {
	r, a := newSiteRig(t), peerOf(1, 1)
	copy(a.PeerID[:], "-XX1000-")
	a.Addr = netip.AddrPortFrom(netip.IPv4Unspecified(), 0)
	r.importPeers(saying(a, 0, 1000, 0, 0))
	a.Addr = addrOf(7)
	for _, uploaded := range []int64{9000, 9010} {
		r.pass(usualIntervalMs)
		r.send(saying(a, model.EventNone, uploaded, 0, 0), 0)
	}
	expectNumber(t, "upload", r.totals().uploaded, 10)
}

// The client uploads 200 bytes here, and 300 more at the other tracker. It comes back with its key and a new peer id.
func TestANewPeerIDTakesOverNoRiseThatAnotherTrackerHasPaid(t *testing.T) {
	for wentBack, want := range map[bool]int64{false: 500, true: 200} {
		r, a := newSiteRig(t), peerOf(1, 1)
		a.Key = 7
		r.send(started(a), 0)
		r.pass(usualIntervalMs)
		r.send(saying(a, 0, 200, 0, 0), 0)
		r.pass(usualIntervalMs / 2)
		if row := saying(a, 0, 500, 0, 0); wentBack {
			row.Key = 0
			r.importPeers(row)
		}
		r.pass(usualIntervalMs / 2)
		a.PeerID[19]++
		r.send(saying(a, 0, 500, 0, 0), 0)
		expectNumber(t, "upload", r.totals().uploaded, want)
	}
}

// It went back to the old tracker, and took its next peer id there. That tracker has paid its row.
func TestACopyDoesNotUseUpATransmissionsRowOfASecondMove(t *testing.T) {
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
	expectNumber(t, "bytes with the copy", counted(true), 400)
}

// The client uploads 100 bytes here. It takes a new peer id at the other tracker, whose row is of that id.
func TestARowUnderANewPeerIDEndsTheHandingOn(t *testing.T) {
	r, a := newSiteRig(t), peerOf(1, 1)
	a.Key = 7
	r.send(started(a), 0)
	r.pass(usualIntervalMs)
	r.send(saying(a, 0, 100, 0, 0), 0)
	r.pass(usualIntervalMs / 2)
	a.PeerID[19]++
	r.importPeers(saying(a, 0, 300, 0, 0))
	r.send(saying(a, 0, 400, 0, 0), 0)
	requireAtMost(t, r.totals(), 200, 0)
}
