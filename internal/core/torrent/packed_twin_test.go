package torrent_test

import (
	"bytes"
	"iter"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// idleSiteStep does one random thing to 300 small swarms of 60 members.
func idleSiteStep(r *rig, random *rand.Rand, step int) {
	number := random.IntN(300)
	a := seeder(number, 1+(number+random.IntN(1+number%20))%60)
	a.Event, a.PeerID[19] = model.EventNone, byte(random.IntN(8)/7)
	switch n := random.IntN(200); {
	case n == 0:
		call(r, torrent.EraseMember, a.Member)
	case n == 1:
		call(r, torrent.Unlist, model.Unlistings{{Number: model.UnlistingNumber(step), Member: a.Member}})
	case n == 2:
		call(r, torrent.DeleteTorrent, a.InfoHash)
	case n < 7:
		r.pass(random.Int64N(r.policy.IntervalMs))
		if n < 5 { // or windows stay due
			r.finalize()
		}
		r.deliver()
	case n < 12:
		a.Event = model.EventStopped
	case n < 15:
		a.Left, a.Downloaded = 1<<20, int64(step)
		if n == 14 {
			a.Terms.DownPercent = 0
		}
	case n < 20:
		a.Uploaded = int64(step) << 20
	case n < 30:
		a.Addr = netip.MustParseAddrPort("[2001:db8::1]:6881")
	}
	_, _ = r.announce(a) // a refusal is as good
}

func progressOf(shard *torrent.Shard, member model.MemberID) torrent.ProgressList {
	list, _ := torrent.ReadProgress.Call(&rig{shard: shard}, group, &torrent.ProgressRequest{Member: member})
	slices.SortFunc(list, func(a, b torrent.WindowProgress) int { return a.InfoHash.Compare(b.InfoHash) })
	return list
}

func TestPackingShowsInNoSnapshotAndNoAnswer(t *testing.T) {
	r, twin, random := newRig(t, 1800_000), newRig(t, 1800_000).shard, rand.New(rand.NewPCG(4, 2))
	twin.NeverPack()
	r.record = func(atMs int64, command []byte) { twin.Apply(fsm.Stamp{AtMs: atMs}, command, false) }
	var underWay [3]struct {
		pieces iter.Seq[[]byte]
		want   []byte
	}
	mostPacked := 0
	for step := range 6000 {
		if idleSiteStep(r, random, step); step == 3000 {
			r.pass(2 * r.policy.HorizonMs())
		}
		if step%50 != 0 {
			continue
		}
		member, u := model.MemberID(1+random.IntN(60)), &underWay[step/50%len(underWay)]
		for i, query := range [][]byte{
			torrent.ReadStats.Encode(&codec.Empty{}), torrent.ReadGauges.Encode(&codec.Empty{}), torrent.ListSightings.Encode(&torrent.ScanCursor{}),
			torrent.ReadBacklog.Encode(&codec.Empty{}), torrent.ReadLeeching.Encode(&torrent.LeechingRequest{Member: member}),
			torrent.ReadChanges.Encode(&torrent.ChangesRequest{Limit: 70}), torrent.Survey.Encode(&torrent.SurveyRequest{Draw: 20, Seed: uint64(step)}),
			torrent.ListPeers.Encode(&torrent.PeerPageRequest{PeerListing: torrent.PeerListing{Member: member}}),
			torrent.FindCandidates.Encode(&torrent.CandidatesRequest{Members: []model.MemberID{1, 2, 3, 4, 5, 6, 7, 8, 9}[:1+step%9], Limit: 9}),
		} {
			if !bytes.Equal(r.shard.Query(query), twin.Query(query)) {
				t.Fatalf("step %d: query %d has another answer", step, i)
			}
		}
		if got, want := progressOf(r.shard, member), progressOf(twin, member); !slices.Equal(got, want) {
			t.Fatalf("step %d: the progress is %v, and the twin's %v", step, got, want)
		}
		if u.pieces != nil {
			var got []byte
			for piece := range u.pieces {
				got = append(got, piece...)
				idleSiteStep(r, random, step)
			}
			if !bytes.Equal(got, u.want) {
				t.Fatalf("step %d: the snapshots differ", step)
			}
		}
		u.pieces, u.want, mostPacked = r.shard.LazySnapshot(), twin.Snapshot(nil), max(mostPacked, r.shard.PackedSwarms())
		if step%1000 == 0 {
			r.restart()
			c := codec.Decoder(u.want)
			if got := torrent.New(group, layout, r.policy, nil).Check(&c); c.Finish() != nil || !reflect.DeepEqual(got, twin.Inventory()) {
				t.Fatalf("step %d: a check gives another inventory, or fails: %v", step, c.Err())
			}
		}
	}
	if mostPacked < 100 || twin.PackedSwarms() != 0 {
		t.Errorf("at most %d swarms were packed, and %d of the twin's", mostPacked, twin.PackedSwarms())
	}
}
