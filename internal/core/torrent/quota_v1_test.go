package torrent_test

import (
	"errors"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// Feature level 1 refuses a member past its quota of records, and must go on doing so beside older nodes.

func TestAtFirstLevelOneMembersPeersAreBounded(t *testing.T) {
	r := newFirstLevelRig(t)
	a := seeder(1, 1)
	for i := range torrent.RecordsPerMemberMax {
		a.PeerID = model.PeerID(hashOf(i))
		if reply := r.mustAnnounce(a); reply.Seeders != min(int64(i+1), r.policy.PeersPerMember) {
			t.Fatalf("%d seeders after %d peers", reply.Seeders, i+1)
		}
	}
	a.PeerID = model.PeerID(hashOf(-1))
	if _, err := r.announce(a); !errors.As(err, new(*fsm.Refusal)) {
		t.Errorf("one peer id too many: %v", err)
	}
	a.PeerID, a.Event, a.Uploaded = model.PeerID(hashOf(0)), model.EventNone, 5
	r.mustAnnounce(a)
	if usage := r.deliver()[0].Usage; usage[0].Uploaded != 5 {
		t.Errorf("an unlisted peer's claim came out as %+v", usage)
	}
}

func TestAtFirstLevelOneMembersPeerIDsAreBoundedOverAllTorrents(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const idsEach = 100
	r := newFirstLevelRig(t)
	var refused *model.Announce
	for n := 0; refused == nil; n++ {
		if n > 2*torrent.SpareRecordsMax {
			t.Fatalf("one member has %d records", n)
		}
		a := seeder(n/idsEach, 1)
		a.PeerID = model.PeerID(hashOf(n))
		if _, err := r.announce(a); errors.As(err, new(*fsm.Refusal)) {
			refused = a
		}
	}
	r.restart()
	if _, err := r.announce(refused); err == nil {
		t.Error("a restart forgot the count")
	}
	r.mustAnnounce(seeder(-1, 1)) // its first id on another torrent
	r.mustAnnounce(seeder(0, 1))  // one that is known
	r.mustAnnounce(seeder(0, 2))
	r.pass(r.policy.HorizonMs() + model.DayMs)
	for n := range idsEach {
		refused.PeerID = model.PeerID(hashOf(n))
		r.mustAnnounce(refused)
	}
}
