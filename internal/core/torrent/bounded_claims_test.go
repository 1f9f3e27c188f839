package torrent_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// uploadUnfinalized has a seeder announce a rise in each of so many intervals, and returns how often it was refused.
func uploadUnfinalized(r *rig, a *model.Announce, intervals int) (refused int) {
	for range intervals {
		r.pass(usualIntervalMs)
		a.Event, a.Uploaded = model.EventNone, a.Uploaded+1<<30
		if _, err := r.announce(a); errors.Is(err, fsm.ErrNoMemory) {
			refused++
		} else if err != nil {
			r.Fatal(err)
		}
	}
	return refused
}

func TestClaimsStopGrowingPastTheBudgetWhileWindowsWait(t *testing.T) {
	for name, end := range map[string]func(*rig, *model.Announce){
		"it stops":                func(_ *rig, a *model.Announce) { a.Event = model.EventStopped },
		"finalization catches up": func(r *rig, _ *model.Announce) { r.finalize() },
		"memory is added":         func(_ *rig, a *model.Announce) { a.Admission = model.AdmitKnownMembers },
	} {
		r, a := newRig(t, usualIntervalMs), seeder(1, 1)
		r.mustAnnounce(a)
		a.Admission = model.AdmitKnownPeers
		uploadUnfinalized(r, a, 10)
		size := len(r.shard.Snapshot(nil))
		uploadUnfinalized(r, a, 10)
		before := r.shard.Snapshot(nil)
		if _, err := r.announce(a); !errors.Is(err, fsm.ErrNoMemory) || !bytes.Equal(r.shard.Snapshot(nil), before) {
			t.Fatalf("a refusal has changed the shard, or the error is %v", err)
		}
		if each := (len(before) - size) / 10; each > 4 {
			t.Errorf("each announce of a known peer added %d bytes to the shard", each)
		}
		end(r, a)
		r.mustAnnounce(a)
		if got := r.totals().uploaded; got != a.Uploaded {
			t.Errorf("once %s, %d of %d bytes are counted", name, got, a.Uploaded)
		}
	}
}

func TestOnlyClaimsOfATorrentThatIsBehindArePutOff(t *testing.T) {
	r, busy, idle, elsewhere := newRig(t, usualIntervalMs), seeder(1, 1), seeder(1, 2), seeder(2, 3)
	for _, a := range []*model.Announce{busy, idle, elsewhere} {
		r.mustAnnounce(a)
		a.Event, a.Admission = model.EventNone, model.AdmitKnownPeers
	}
	for range 10 {
		if uploadUnfinalized(r, busy, 1) > 0 {
			t.Fatal("a claim is refused while finalization keeps up")
		}
		r.mustAnnounce(idle)
		r.finalize()
	}
	refused := 0
	for range 10 {
		refused += uploadUnfinalized(r, busy, 1)
		r.mustAnnounce(idle)
	}
	if refused == 0 {
		t.Fatal("no claim is refused")
	}
	elsewhere.Uploaded = 1 << 30
	r.mustAnnounce(elsewhere)
}

// Stock clients do not repeat a refused stopped, so its bytes would be lost.
func TestKnownBugStopsStillAddClaimsPastTheBudget(t *testing.T) {
	r, a := newRig(t, usualIntervalMs), seeder(1, 1)
	var sizes [2]int
	for i := range sizes {
		for range 10 {
			a.Event, a.Uploaded, a.Seq = model.EventStarted, a.Uploaded+1<<20, a.Seq+1
			r.mustAnnounce(a)
			r.pass(usualIntervalMs)
			a.Event, a.Uploaded, a.Seq, a.Admission = model.EventStopped, a.Uploaded+1<<30, a.Seq+1, model.AdmitKnownPeers
			r.mustAnnounce(a)
		}
		sizes[i] = len(r.shard.Snapshot(nil))
	}
	each := (sizes[1] - sizes[0]) / 10
	knownbug.Expect(t, each, knownbug.Bound[int]{Right: 4, Worst: 100}, "each run of a known peer added %d bytes to the shard", each)
}
