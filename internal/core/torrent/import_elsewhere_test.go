package torrent_test

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

var importedClients = []string{"-qB4600-", "-TR3000-", "-TR4050-", "-lt0D80-", "A2-1-36-", "-XX1000-"}

func TestASecondMachineUnderAnImportedPeerIDAddsNothingOfItsPast(t *testing.T) {
	for _, client := range importedClients {
		r, first := newSiteRig(t), peerOf(1, 1)
		copy(first.PeerID[:], client)
		r.importPeers(saying(first, 0, 1000, 0, 0))
		home, second := r.admit(saying(first, 0, 1000, 0, 0), 0), r.admit(saying(first, 0, 9000, 0, 0), 0)
		second.Addr = addrOf(7)
		for range 6 {
			r.pass(usualIntervalMs / 3)
			r.echo(second)
			r.pass(usualIntervalMs / 3)
			home.Uploaded += 10
			if r.echo(home); r.totals().uploaded != 10 {
				t.Errorf("%s: the count is wrong at %d", client, home.Uploaded)
			}
			r.pass(usualIntervalMs / 3)
		}
	}
}

// A client that has moved sends the same as a second machine, whose first 9,000 bytes the other tracker has paid.
func TestAnImportedPeerThatIsHeardOnlyElsewhereCountsFromItsFirstAnnounce(t *testing.T) {
	for _, client := range importedClients {
		r, row := newSiteRig(t), peerOf(1, 1)
		copy(row.PeerID[:], client)
		r.importPeers(saying(row, 0, 1000, 0, 0))
		a := r.admit(saying(row, 0, 9000, 0, 0), 0)
		a.Addr = addrOf(7)
		r.pass(usualIntervalMs / 3)
		for range 3 {
			if r.echo(a); r.listed(1) != 1 {
				t.Errorf("%s is not listed", client)
			}
			r.pass(usualIntervalMs)
			a.Uploaded += 10
		}
		if got := r.totals().uploaded; got != 20 {
			t.Errorf("%s: %d bytes of 20 count", client, got)
		}
	}
}

// The scanner replays whole runs that only the other tracker has heard, and follows redirects. The client is often idle.
func TestAScannersReplayOfARunFromBeforeAnImportAddsNothing(t *testing.T) {
	for seed := range uint64(120) {
		r, row, random := newSiteRig(t), peerOf(1, 1), rand.New(rand.NewPCG(seed, 8))
		copy(row.PeerID[:], importedClients[seed/2%uint64(len(importedClients))])
		r.importPeers(saying(row, 0, 500, 0, 0))
		a := r.admit(saying(row, 0, 500, 0, 0), 0)
		for range 8 {
			old := 1 + random.Int64N(1000)
			for _, replay := range []model.Announce{started(row), saying(row, 0, old, 0, 0), saying(row, model.EventStopped, 2*old, 0, 0)} {
				r.pass(usualIntervalMs / 4)
				replay.Addr = addrOf(7)
				r.follow(r.admit(replay, 0))
			}
			r.pass(usualIntervalMs / 4)
			if a.Uploaded += random.Int64N(2) * 4; seed%2 == 0 {
				r.echo(a)
			} else {
				r.follow(a)
			}
		}
		if got := r.totals().uploaded; got != a.Uploaded-500 {
			t.Errorf("seed %d, %s: counted %d of %d", seed, row.PeerID[:8], got, a.Uploaded-500)
		}
	}
}

// importedWithASecondMachine returns the announces of both. The other tracker has paid their counters.
func importedWithASecondMachine(t *testing.T, client string) (r *siteRig, home, second *model.Announce) {
	r, row := newSiteRig(t), peerOf(1, 1)
	copy(row.PeerID[:], client)
	r.importPeers(saying(row, 0, 1000, 0, 0))
	home, second = r.admit(saying(row, 0, 1000, 0, 0), 0), r.admit(saying(row, 0, 9000, 0, 0), 0)
	second.Addr = addrOf(7)
	return r, home, second
}

func TestAnOutageIsNoSilenceOfAnImportedClient(t *testing.T) {
	for _, client := range importedClients {
		r, home, second := importedWithASecondMachine(t, client)
		r.pass(1000)
		r.echo(home)
		r.nowMs += 3 * usualIntervalMs
		r.echo(second)
		r.pass(1000)
		if r.echo(home); r.totals().uploaded != 0 {
			t.Errorf("%s: the second machine's past counts", client)
		}
	}
}

func TestWhatOutlastsAnImportedClientAddsNothingOfItsPast(t *testing.T) {
	for _, client := range importedClients {
		for way := range 8 {
			scanned, deaf, late := way&1 != 0, way&2 != 0, way&4 != 0
			r, home, other := importedWithASecondMachine(t, client)
			if r.pass(1000); deaf {
				r.follow(home)
			} else {
				r.echo(home)
			}
			if late {
				r.pass(3 * usualIntervalMs)
			}
			for i := range 4 {
				if r.pass(usualIntervalMs); !scanned {
					r.echo(other)
				} else if i == 0 {
					r.follow(other) // it is of an earlier run
				}
				r.restart()
			}
			if got := r.totals().uploaded; got != 0 {
				t.Errorf("%s, scanned %t, deaf %t, late %t: %d bytes count, and none have moved", client, scanned, deaf, late, got)
			}
		}
	}
}

// It may be the client itself, which has moved. What it reports while it waits is not lost.
func TestWhatOutlastsAnImportedClientCountsFromItsFirstAnnounce(t *testing.T) {
	for _, client := range importedClients {
		for _, announces := range []int64{2, 8} {
			r, home, other := importedWithASecondMachine(t, client)
			r.pass(1000)
			r.follow(home)
			for range announces {
				r.pass(usualIntervalMs / 2)
				r.follow(other)
				other.Uploaded += 10
			}
			for range 4 {
				r.pass(usualIntervalMs)
			}
			if got, want := r.totals().uploaded, 10*(announces-1); got != want {
				t.Errorf("%s: %d bytes of %d count", client, got, want)
			}
		}
	}
}
