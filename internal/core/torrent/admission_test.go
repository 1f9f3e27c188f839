package torrent_test

import (
	"bytes"
	"errors"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestAnAdmissionRefusesOnlyWhatWouldAddARecordAndLeavesNoTrace(t *testing.T) {
	for name, test := range map[string]struct {
		change      func(*model.Announce)
		refusedFrom model.Admission // or zero for never
	}{
		"the known peer": {func(*model.Announce) {}, 0},
		"a restart":      {func(a *model.Announce) { a.PeerID[19]++ }, 0},
		"a second client": {func(a *model.Announce) {
			a.PeerID[19], a.Addr = 9, netip.AddrPortFrom(a.Addr.Addr(), 7000)
		}, model.AdmitKnownPeers},
		"a new member":  {func(a *model.Announce) { *a = *seeder(1, 2) }, model.AdmitKnownMembers},
		"a new torrent": {func(a *model.Announce) { *a = *seeder(2, 1) }, model.AdmitKnownMembers},
	} {
		for admission := range model.AdmitKnownPeers + 1 {
			r, a := newRig(t, 1_800_000), seeder(1, 1)
			r.mustAnnounce(a)
			before := r.shard.Snapshot(nil)
			test.change(a)
			a.Admission = admission
			start := *a
			start.Event = model.EventStarted
			_, screened := fsm.OpenReply(r.shard.Query(torrent.ScreenFor(torrent.AppendAnnounce(nil, &start))))
			_, err := r.announce(a)
			if errors.Is(screened, fsm.ErrNoMemory) != errors.Is(err, fsm.ErrNoMemory) {
				t.Errorf("%s, admitting %v: the query gave %v, and the announce %v", name, admission, screened, err)
			}
			if test.refusedFrom == 0 || admission < test.refusedFrom {
				if err != nil {
					t.Errorf("%s, admitting %v: %v", name, admission, err)
				}
				continue
			}
			if same := bytes.Equal(r.shard.Snapshot(nil), before); !errors.Is(err, fsm.ErrNoMemory) || !same {
				t.Errorf("%s, admitting %v: error %v, and the state is the same: %t", name, admission, err, same)
			}
			r.pass(10)
			if _, err := torrent.AnnounceOverdue.Call(r, group, &torrent.OverdueAnnounce{AgeMs: 1, Announce: *a}); !errors.Is(err, fsm.ErrNoMemory) {
				t.Errorf("%s, overdue and admitting %v: %v", name, admission, err)
			}
		}
	}
}

func TestAPeerThatHasLeftItsSwarmIsStillCountedWhenMemoryIsShort(t *testing.T) {
	const intervalMs = 1_800_000
	r, a := newRig(t, intervalMs), seeder(1, 1)
	r.echo(a)
	for range 10 {
		r.pass(intervalMs)
	}
	a.Event, a.Uploaded, a.Admission = model.EventNone, 5000, model.AdmitKnownPeers
	r.echo(a)
	if got := r.totals(); got.uploaded != 5000 {
		t.Errorf("counted %+v", got)
	}
}
