package torrent_test

import (
	"math"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestAnImportedPeerThatWouldBeRefusedIsOnlyABase(t *testing.T) {
	r := newSiteRig(t)
	r.changeMember(directory.MemberChange{ID: 1, Disabled: new(true)})
	r.changeMember(directory.MemberChange{ID: 2, CanLeech: new(false)})
	r.importPeers(saying(peerOf(1, 1), 0, 100, 0, 0), saying(peerOf(2, 1), 0, 0, 0, 5), peerOf(2, 2))
	if disabled, seeding := r.listed(1), r.listed(2); disabled != 0 || seeding != 1 {
		t.Errorf("the members have %d and %d listed peers", disabled, seeding)
	}
	r.send(saying(peerOf(1, 1), 0, 130, 0, 0), 0)
	if got := r.totals(); got.uploaded != 30 {
		t.Errorf("%d bytes of 30 count", got.uploaded)
	}
}

func TestAnImportMakesNoSnatchAndTheCountStopsAtItsLargest(t *testing.T) {
	r := newSiteRig(t)
	r.importPeers(saying(peerOf(1, 1), model.EventCompleted, 0, terms.Size, 0))
	if got := r.totals(); got.snatches != 0 {
		t.Error("the import has made a snatch")
	}
	call(r.rig, torrent.ImportSnatches, torrent.SwarmCountsList{{InfoHash: hashOf(1), Counts: model.Counts{Snatches: math.MaxInt64}}})
	r.send(saying(peerOf(2, 1), model.EventStarted, 0, 0, 5), 0)
	if reply := r.mustAnnounce(new(saying(peerOf(2, 1), model.EventCompleted, 0, 5, 0))); reply.Snatches != math.MaxInt64 {
		t.Errorf("the torrent has %d snatches", reply.Snatches)
	}
}

func TestASecondImportMovesTheBaseOfAPeerThatHasNotAnnounced(t *testing.T) {
	for _, intervals := range []int{1, 2} {
		if ofSilent, ofHeard := countedAfterASecondImport(t, intervals); ofSilent != 1 || ofHeard != 1 {
			t.Errorf("after %d intervals, %d and %d bytes of 1 count", intervals, ofSilent, ofHeard)
		}
	}
}

// countedAfterASecondImport imports two peers with 1,000 bytes and later with 5,000, and returns what counts of their 5,001.
func countedAfterASecondImport(t *testing.T, intervals int) (ofSilent, ofHeard int64) {
	r, silent, heard := newSiteRig(t), peerOf(1, 1), peerOf(2, 1)
	r.importPeers(saying(silent, 0, 1000, 0, 0), saying(heard, 0, 1000, 0, 0))
	r.send(saying(heard, 0, 1000, 0, 0), 0)
	for range intervals {
		r.pass(usualIntervalMs)
	}
	r.importPeers(saying(silent, 0, 5000, 0, 0), saying(heard, 0, 5000, 0, 0))
	r.send(saying(silent, 0, 5001, 0, 0), 0)
	ofSilent = r.totals().uploaded
	r.send(saying(heard, 0, 5001, 0, 0), 0)
	return ofSilent, r.totals().uploaded
}

func TestAnImportLeavesAPeerThatHasAnnouncedAtTheSameEndpointListed(t *testing.T) {
	r, live, earlier := newSiteRig(t), peerOf(1, 1), peerOf(1, 2)
	r.send(started(live), 0)
	earlier.Addr = live.Addr
	r.importPeers(earlier)
	if peers := call(r.rig, torrent.Peers, torrent.PeersRequest{Member: 1}).Peers; len(peers) != 1 || peers[0].PeerID != live.PeerID {
		t.Errorf("the list is %v", peers)
	}
}

// Its first announce is a base, since a second machine would send the same.
func TestAPeerThatMovesAndSoonEndsLosesNoBytesAfterItsFirstAnnounce(t *testing.T) {
	for _, last := range []model.Event{model.EventStopped, model.EventNone} {
		r, a := newSiteRig(t), peerOf(1, 1)
		r.importPeers(saying(a, 0, 1000, 0, 0))
		a.Addr = addrOf(7)
		r.pass(usualIntervalMs / 3)
		r.send(saying(a, 0, 1900, 0, 0), 0)
		r.pass(usualIntervalMs / 3)
		r.send(saying(a, last, 2000, 0, 0), 0)
		var claimed int64
		for range 6 {
			r.pass(usualIntervalMs)
			for _, inputs := range r.finalize() {
				for _, claim := range inputs.Claims {
					claimed += claim.Uploaded
				}
			}
		}
		r.send(saying(a, last, 2000, 0, 0), 0)
		if got := r.totals(); got.uploaded != 100 || claimed != 100 {
			t.Errorf("ending with %q, %d bytes of 100 count, and %d were claimed by then", last, got.uploaded, claimed)
		}
	}
}

func TestTheOrderOfAnImportsLinesMakesNoStorm(t *testing.T) {
	const leechers, seeders = 130, 600
	r := newRig(t, usualIntervalMs)
	var peers torrent.Announces
	for member := 1; member <= leechers+seeders; member++ {
		peers = append(peers, *seeder(1, member))
		if member <= leechers {
			peers[member-1].Left = terms.Size
		}
	}
	call(r, torrent.ImportPeers, peers)
	if reply := r.mustAnnounce(&peers[0]); reply.IntervalSec < usualIntervalMs/2000 || len(reply.Peers4) != 50*6 {
		t.Errorf("a leecher is told %d s, and shown %d peers", reply.IntervalSec, len(reply.Peers4)/6)
	}
}

func TestAnImportedPeersFirstClaimReachesIntoUnrecordedTime(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	a := seeder(1, 1)
	call(r, torrent.ImportPeers, torrent.Announces{*a})
	var unrecorded []bool
	for range 5 {
		r.pass(usualIntervalMs)
		a.Uploaded += 1000
		r.mustAnnounce(a)
		for _, in := range r.finalize() {
			for _, claim := range in.Claims {
				unrecorded = append(unrecorded, slices.ContainsFunc(in.Elsewhere, func(outage model.Period) bool {
					return outage.LengthMs() >= usualIntervalMs && outage.OverlapMs(claim.Period) > 0
				}))
			}
		}
	}
	if len(unrecorded) < 2 || !unrecorded[0] || slices.Contains(unrecorded[1:], true) {
		t.Errorf("of its claims these do: %v", unrecorded)
	}
}
