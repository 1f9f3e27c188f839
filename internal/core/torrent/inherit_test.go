package torrent_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// The twins split through a snapshot. All four then go on, so that memory which the halves share would show.
func TestAnInheritedShardEqualsARestoredOne(t *testing.T) {
	for seed := range uint64(4) {
		random, parent := rand.New(rand.NewPCG(seed, 9)), newRig(t, 1800_000)
		step := func(r *rig, n int) {
			if idleSiteStep(r, random, n); n%2 == 0 {
				a := seeder(1000+random.IntN(6), 1+random.IntN(200)) // These swarms are too large to pack.
				a.Uploaded, a.Left = int64(n)<<20, int64(a.Member%2)<<30
				_, _ = r.announce(a)
			}
		}
		for n := range 2500 {
			step(parent, n)
		}
		whole, underWay := parent.shard.Snapshot(nil), parent.shard.LazySnapshot()
		parentsTwin := newRig(t, 1800_000)
		if parentsTwin.nowMs = parent.nowMs; parentsTwin.shard.Restore(whole) != nil {
			t.Fatal("the shard does not restore")
		}
		childsTwin, _ := parentsTwin.split()

		var half fsm.Half
		parent.shard.KeepHalf(&half)
		call(parent, torrent.Split, fsm.Split{Number: 1})
		child := &rig{TB: t, policy: parent.policy, nowMs: parent.nowMs}
		child.shard = torrent.New(layout.AfterSplits(1).TorrentGroups()[1], layout, child.policy, &child.archive)
		if err := child.shard.Inherit(half); err != nil {
			t.Fatal(err)
		}

		for _, pair := range [][2]*rig{{child, childsTwin}, {parent, parentsTwin}} {
			r, twin := pair[0], pair[1].shard
			r.record = func(atMs int64, command []byte) { twin.Apply(fsm.Stamp{AtMs: atMs}, command, false) }
			for n := range 1001 {
				stats := torrent.ReadStats.Encode(&codec.Empty{})
				if n%200 == 0 && (!bytes.Equal(r.shard.Snapshot(nil), twin.Snapshot(nil)) || !bytes.Equal(r.shard.Query(stats), twin.Query(stats))) {
					t.Fatalf("seed %d: a half differs from its twin after %d steps", seed, n)
				}
				step(r, 2500+n)
			}
		}
		if !bytes.Equal(fsmtest.Join(nil, underWay), whole) {
			t.Errorf("seed %d: a snapshot from before the split shows later changes", seed)
		}
	}
}
