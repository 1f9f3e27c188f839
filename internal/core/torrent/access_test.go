package torrent_test

import (
	"errors"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestAnAnnounceThatAnUnlistingOvertookCountsAndListsNobody(t *testing.T) {
	change := func(c directory.MemberChange) func(*siteRig) {
		c.ID = 1
		return func(r *siteRig) { decree(r, directory.ChangeMember, c) }
	}
	for name, withdraw := range map[string]func(*siteRig){
		"disabled":    change(directory.MemberChange{Disabled: new(true)}),
		"banned":      change(directory.MemberChange{Banned: new(true)}),
		"no leeching": change(directory.MemberChange{CanLeech: new(false)}),
		"new passkey": change(directory.MemberChange{Passkey: new(passkeyOf(1, 1))}),
		"deleted":     func(r *siteRig) { decree(r, directory.DeleteTorrent, directory.Deletion{InfoHash: hashOf(1)}) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newSiteRig(t)
			r.send(saying(peerOf(1, 1), model.EventStarted, 0, 0, 900), 0)
			known := r.admit(saying(peerOf(1, 1), model.EventNone, 10, 0, 900), 0)
			unknown := r.admit(saying(peerOf(1, 2), model.EventStarted, 0, 0, 900), 0)
			withdraw(r)
			r.unlist()
			r.pass(r.policy.GraceMs())
			r.mustAnnounce(known)
			r.mustAnnounce(unknown)
			r.send(saying(peerOf(1, 2), model.EventNone, 5, 0, 900), 0)
			if listed, got := r.listed(1), r.totals(); listed != 0 || got.uploaded != 15 {
				t.Errorf("%d peers are listed, and %d bytes of 15 count", listed, got.uploaded)
			}
		})
	}
}

func TestAnOvertakenAnnounceSparesWhatItsUnlistingWould(t *testing.T) {
	r := newSiteRig(t)
	seeding, other, early := r.admit(started(peerOf(1, 1)), 0), r.admit(started(peerOf(2, 1)), 0), r.admit(started(peerOf(3, 1)), 0)
	r.changeMember(directory.MemberChange{ID: 1, CanLeech: new(false)})
	r.changeMember(directory.MemberChange{ID: 3, Disabled: new(true)})
	r.changeMember(directory.MemberChange{ID: 3, Disabled: new(false)})
	r.send(peerOf(3, 1), 0)
	for _, a := range []*model.Announce{seeding, other, early} {
		if r.mustAnnounce(a); r.listed(a.Member) != 1 {
			t.Errorf("member %d is not listed", a.Member)
		}
	}
}

func TestALateUnlistingRemovesNoAcknowledgedPeerOfTheNewPasskey(t *testing.T) {
	r := newSiteRig(t)
	decree(r, directory.ChangeMember, directory.MemberChange{ID: 1, Passkey: new(passkeyOf(1, 1))})
	a := r.admit(started(peerOf(1, 1)), 1)
	if _, err := r.announce(a); !errors.Is(err, fsm.ErrUnavailable) {
		t.Fatalf("before the shard has the unlisting: %v", err)
	}
	r.unlist()
	if r.mustAnnounce(a); r.listed(1) != 1 {
		t.Error("it is not listed")
	}
}

func TestAnAnnounceUnderWayBringsNothingOfAnErasedMemberBack(t *testing.T) {
	r := newSiteRig(t)
	a := peerOf(1, 1)
	a.PeerID = model.PeerID([]byte("-qB4520-to-be-erased"))
	r.send(saying(a, model.EventNone, 1000, 0, 0), 0)
	a.Addr = addrOf(7) // so that bytes are held under its id
	r.send(saying(a, model.EventNone, 2000, 0, 0), 0)
	late := r.admit(a, 0)
	decree(r, directory.EraseMember, 1)
	r.unlist()
	_, err := r.announce(late)
	if kept := r.keeps(a.PeerID[:]); !errors.Is(err, fsm.ErrUnavailable) || kept {
		t.Errorf("the reply is %v, and the peer id is kept: %v", err, kept)
	}
}

func TestAReaderOfChangesLearnsThatAnErasedMembersPeersAreGone(t *testing.T) {
	r := newSiteRig(t)
	var cursor torrent.ChangeCursor
	gap := func() bool {
		r.pass(2000)
		page := call(r.rig, torrent.ReadChanges, torrent.ChangesRequest{After: cursor, Limit: 10})
		cursor = page.Next
		return page.Gap
	}
	erase := func(member model.MemberID) {
		r.pass(2000)
		decree(r, directory.EraseMember, member)
		r.unlist()
	}
	r.send(started(peerOf(1, 1)), 0)
	r.send(started(peerOf(2, 1)), 0)
	gap()
	if erase(3); gap() {
		t.Error("a member without peers leaves a gap")
	}
	if erase(1); !gap() || gap() {
		t.Error("a listed peer must leave one gap")
	}
	r.send(saying(peerOf(2, 1), model.EventStopped, 0, 0, 0), 0)
	if erase(2); !gap() {
		t.Error("a peer whose stop was not yet read leaves no gap")
	}
}

func TestAReplacedPasskeyLeavesAPeerOfTheNewOneListed(t *testing.T) {
	r, a := newSiteRig(t), peerOf(1, 1)
	r.send(started(a), 0)
	r.changeMember(directory.MemberChange{ID: 1, Passkey: new(passkeyOf(1, 1))})
	r.send(saying(a, model.EventNone, 10, 0, 0), 1)
	r.send(saying(a, model.EventNone, 30, 0, 0), 0)
	if listed, got := r.listed(1), r.totals(); listed != 1 || got.uploaded != 30 {
		t.Errorf("%d peers are listed, and %d bytes of 30 count", listed, got.uploaded)
	}
	for range 5 {
		r.pass(usualIntervalMs)
		r.send(saying(a, model.EventNone, 30, 0, 0), 0)
	}
	if r.listed(1) != 0 {
		t.Error("the replaced passkey keeps the peer listed")
	}
}

func TestAReplacedPasskeyCountsOnlyForPeersThatUsedIt(t *testing.T) {
	r, a := newSiteRig(t), peerOf(1, 1)
	r.changeMember(directory.MemberChange{ID: 1, Passkey: new(passkeyOf(1, 1))})
	r.send(saying(a, model.EventStarted, 0, 0, 900), 1)
	r.send(saying(a, model.EventNone, 0, 100, 800), 0)
	r.changeMember(directory.MemberChange{ID: 1, CanLeech: new(false)})
	a.Addr = addrOf(7)
	r.send(saying(a, model.EventNone, 0, 200, 700), 0)
	if got := r.totals(); got.downloaded != 0 {
		t.Errorf("%d bytes count", got.downloaded)
	}
}

func TestTheColdLogRemembersAPeersPasskey(t *testing.T) {
	for generation, want := range []int64{50, 0} {
		r, a := newSiteRig(t), peerOf(1, 1)
		replace := func() { r.changeMember(directory.MemberChange{ID: 1, Passkey: new(passkeyOf(1, 1))}) }
		if generation == 1 {
			replace()
		}
		r.send(started(a), generation)
		if generation == 1 {
			r.changeMember(directory.MemberChange{ID: 1, Disabled: new(true)})
		}
		for range 10 {
			r.pass(usualIntervalMs)
		}
		if r.keeps(a.PeerID[:]) {
			t.Fatal("the record has not retired")
		}
		replace()
		r.send(saying(a, model.EventNone, 50, 0, 0), 0)
		if got := r.totals(); got.uploaded != want {
			t.Errorf("the first passkey counts %d bytes for a peer of passkey %d", got.uploaded, generation)
		}
	}
}

func TestAnOvertakenStartDoesNotDisplaceItsClientsNextLife(t *testing.T) {
	r, earlier, later := newSiteRig(t), peerOf(1, 1), peerOf(1, 2)
	later.Addr, later.Key = earlier.Addr, 3
	late := r.admit(started(earlier), 0)
	r.changeMember(directory.MemberChange{ID: 1, Passkey: new(passkeyOf(1, 1))})
	r.send(started(later), 1)
	if r.mustAnnounce(late); r.listed(1) != 1 {
		t.Error("the peer of the new passkey is not listed")
	}
}
