package torrent_test

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// split returns the rig of the new shard, and a torrent that has moved to it.
func (r *rig) split() (child *rig, moved int) {
	after := layout.AfterSplits(1)
	child = &rig{TB: r.TB, policy: r.policy, nowMs: r.nowMs}
	child.shard = torrent.New(after.TorrentGroups()[1], layout, r.policy, &child.archive)
	if err := child.shard.Restore(call(r, torrent.Split, fsm.Split{Number: 1})); err != nil {
		r.Fatal(err)
	}
	for moved = 1; after.TorrentGroup(hashOf(moved)) == group; {
		moved++
	}
	return child, moved
}

// fill gives each of some torrents five seeders that have uploaded 1,000 bytes.
func (r *rig) fill(torrents int) {
	for _, uploaded := range []int64{0, 1000} {
		for i := range 5 * torrents {
			a := seeder(1+i/5, 1+i%50_000)
			if a.Uploaded, a.NumWant = uploaded, 0; uploaded > 0 {
				a.Event = model.EventNone
			}
			r.mustAnnounce(a)
		}
		r.pass(r.policy.IntervalMs)
	}
}

func TestAParentRefusesItsChildsTorrentsAndARetryCountsOnce(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	r.fill(20)
	child, moved := r.split()
	a := seeder(moved, 5*moved)
	a.Uploaded, a.Event = 1000, model.EventNone
	before := r.shard.Snapshot(nil)
	for name, command := range map[string][]byte{
		"announce": torrent.AppendAnnounce(nil, a),
		"overdue":  torrent.AnnounceOverdue.Encode(&torrent.OverdueAnnounce{Announce: *a}),
		"witness":  torrent.Witness.Encode(&torrent.WitnessEvents{{Witness: "w", InfoHash: a.InfoHash, Join: &model.WitnessJoin{}}}),
		"assign":   torrent.Assign.Encode(&torrent.Assignments{{InfoHash: a.InfoHash}}),
		"peers":    torrent.ImportOnce.Encode(&torrent.ImportPart{Ticket: fsm.Ticket(0).Next(r.nowMs), Peers: torrent.Announces{*a}}),
		"snatches": torrent.ImportSnatches.Encode(&torrent.SwarmCountsList{{InfoHash: a.InfoHash}}),
	} {
		if reply, _ := r.Propose(group, command); !fsm.Moved(reply) {
			t.Errorf("%s: the parent answers %q", name, reply)
		}
	}
	if _, err := torrent.Split.Call(r, group, &fsm.Split{Number: 1}); !isRefusal(err, fsm.Conflict) || !bytes.Equal(before, r.shard.Snapshot(nil)) {
		t.Errorf("the parent has changed, or a repeated split gave %v", err)
	}
	child.mustAnnounce(a)
	child.pass(usualIntervalMs)
	a.Uploaded += 7
	child.mustAnnounce(a)
	if kept, added := r.totals().uploaded, child.totals().uploaded; kept != 100*1000 || added != 7 {
		t.Errorf("the parent delivers %d bytes, and the child %d", kept, added)
	}
}

func TestASplitDisturbsNoSnapshotAndLosesNoCount(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	r.fill(50)
	whole, want, pieces := call(r, torrent.ReadStats, codec.Empty{}), r.shard.Snapshot(nil), r.shard.LazySnapshot()
	child, _ := r.split()
	if !bytes.Equal(fsmtest.Join(nil, pieces), want) {
		t.Error("a snapshot from before the split shows it")
	}
	counts := func(s torrent.Stats) [5]int64 {
		return [...]int64{s.Torrents, s.Announces, s.PeerRecords, s.OpenWindows, s.Seeders}
	}
	sum := counts(call(r, torrent.ReadStats, codec.Empty{}))
	for i, count := range counts(call(child, torrent.ReadStats, codec.Empty{})) {
		sum[i] += count
	}
	if sum != counts(whole) {
		t.Errorf("the halves count %v, and the whole %v", sum, counts(whole))
	}
}

func TestASplitWaitsForABackup(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	call(r, torrent.HoldOutbox, torrent.Lease{ID: 1, ForMs: 1000})
	if _, err := torrent.Split.Call(r, group, &fsm.Split{Number: 1}); !isRefusal(err, fsm.Conflict) {
		t.Fatalf("during a backup a split gave %v", err)
	}
	held := r.shard.Snapshot(nil)
	r.pass(1000)
	r.split()

	// A restored shard does not wait for the backup that it came from.
	if err := r.shard.Restore(held); err != nil {
		t.Fatal(err)
	}
	r.shard.NoteRestore()
	r.split()
}

func TestSealedWindowsAreFinalizedOnceAfterASplit(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	r.fill(20)
	r.pass(4 * usualIntervalMs)
	sealed := r.sealDue()
	child, _ := r.split()
	finalized := slices.Concat(r.finalize(), child.finalize())
	for _, want := range sealed {
		others := func(in evidence.Inputs) bool { return !bytes.Equal(codec.Encode(&in), codec.Encode(&want)) }
		if times := len(slices.DeleteFunc(slices.Clone(finalized), others)); times != 1 {
			t.Errorf("a window of %v was finalized %d times", want.InfoHash, times)
		}
	}
	if len(sealed) != 20 {
		t.Errorf("%d windows were sealed", len(sealed))
	}
}

// BenchmarkSplit divides a million peers that have claims in open windows, or that have all ended.
func BenchmarkSplit(b *testing.B) {
	r := newRig(b, usualIntervalMs)
	r.fill(200_000)
	r.deliver()
	b.Run("moving", func(b *testing.B) { timeSplit(b, r) })
	r.pass(4 * usualIntervalMs)
	r.finalize()
	r.deliver()
	b.Run("ended", func(b *testing.B) { timeSplit(b, r) })
}

func timeSplit(b *testing.B, r *rig) {
	whole := r.shard.Snapshot(nil)
	for b.Loop() {
		parent, child := torrent.New(group, layout, r.policy, nil), torrent.New(group+1, layout, r.policy, nil)
		loaded, began := parent.Restore(whole), time.Now()
		var half fsm.Half
		parent.KeepHalf(&half)
		_, err := fsm.OpenReply(parent.Apply(fsm.Stamp{AtMs: r.nowMs}, (&fsm.Split{Number: 1}).Encode(), true))
		divided := time.Now()
		if err := cmp.Or(loaded, err, child.Inherit(half)); err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(divided.Sub(began).Milliseconds()), "parent-ms")
		b.ReportMetric(float64(time.Since(divided).Milliseconds()), "child-ms")
	}
}
