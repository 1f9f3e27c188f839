package torrent_test

import (
	"bytes"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// trade has two torrents' members claim more than was received, for a number of
// intervals, and returns the windows as the real scorer was given them.
func (r *rig) trade(intervals int64) map[window.ID][]byte {
	scored := map[window.ID][]byte{}
	for interval := range intervals {
		for member := 1; member <= 4; member++ {
			a := seeder(member%2, member)
			if interval > 0 {
				a.Event, a.Uploaded = model.EventNone, interval<<24
			}
			r.mustAnnounce(a)
		}
		r.pass(r.policy.IntervalMs)
		for _, in := range r.sealDue() {
			result, err := score.Window(&in)
			if err != nil {
				r.Fatal(err)
			}
			call(r, torrent.Accept, window.Chunks(&in, &result))
			scored[window.ID{InfoHash: in.InfoHash, StartMs: in.Window.FromMs}] = codec.Encode(&in)
		}
		r.deliver()
	}
	return scored
}

// replay returns the windows that a request gives, each of which must be as it was scored.
func (r *rig) replay(request torrent.RecordedRequest, scored map[window.ID][]byte) (ids []window.ID) {
	r.Helper()
	for replayed, err := range window.Replay(request, func(page *window.PageRequest) (window.Page, error) { return torrent.Recorded.Call(r, group, page) }) {
		if err != nil {
			r.Fatal(err)
		}
		id := window.ID{InfoHash: replayed.Inputs.InfoHash, StartMs: replayed.Inputs.Window.FromMs}
		if replayed.Difference != nil || !bytes.Equal(codec.Encode(replayed.Inputs), scored[id]) {
			r.Fatalf("%v is not replayed as it was scored: %v", id, replayed.Difference)
		}
		ids = append(ids, id)
	}
	return ids
}

func TestReplayRebuildsOmittedCarriesFromAnyWindow(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	r := newRig(t, model.DayMs/100)
	scored := r.trade(130)
	follow := 0
	for _, record := range r.recorded(torrent.RecordedRequest{}) {
		if record.Follows {
			follow++
		}
	}
	if all := r.replay(torrent.RecordedRequest{Limit: 7}, scored); len(all) != len(scored) || follow < len(all)*9/10 {
		t.Fatalf("%d of %d windows replayed, and %d lack their carry", len(all), len(scored), follow)
	}
	for id := range scored {
		if ids := r.replay(torrent.RecordedRequest{InfoHash: &id.InfoHash, FromMs: id.StartMs, Limit: 50}, scored); ids[0] != id {
			t.Errorf("a replay from %v began at %v", id, ids[0])
		}
	}
}

func TestAKeptWindowStillReplaysAfterItsDayExpires(t *testing.T) {
	r := newRig(t, model.DayMs/48)
	scored := r.trade(40)
	all := r.replay(torrent.RecordedRequest{InfoHash: new(hashOf(1))}, scored)
	kept := all[len(all)-3]
	call(r, torrent.Keep, torrent.WindowIDs{kept})
	for range 3 {
		r.pass(r.policy.InputsKeptMs)
	}
	if left := r.replay(torrent.RecordedRequest{}, scored); len(left) < 2 || left[len(left)-1] != kept || left[0].InfoHash != kept.InfoHash {
		t.Errorf("%v was kept, and %v are left", kept, left)
	}
}

// What the first release's commands did must stay as it was until the policy says otherwise.
func TestSeedingTimeWaitsOnlyWithCompactHistory(t *testing.T) {
	for compact, wantStretches := range map[bool]int{false: 100, true: 3} {
		r := newRigAt(t, model.Level3, shortIntervalMs)
		r.policy.Revision, r.policy.CompactHistory = 2, compact
		call(r, torrent.SetPolicy, r.policy)
		a := seeder(1, 1)
		r.mustAnnounce(a)
		var stretches int
		var seededMs int64
		for i := range 100 {
			r.pass(shortIntervalMs)
			a.Event, a.Uploaded = model.EventNone, a.Uploaded+1
			if i == 99 {
				a.Event = model.EventStopped
			}
			r.mustAnnounce(a)
			if usage := r.deliver()[0].Usage[0]; usage.SeededMs > 0 {
				stretches, seededMs = stretches+1, seededMs+usage.SeededMs
			}
		}
		if stretches != wantStretches || seededMs != 100*shortIntervalMs {
			t.Errorf("compact %t: %d ms in %d stretches", compact, seededMs, stretches)
		}
	}
}
