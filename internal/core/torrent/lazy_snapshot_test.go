package torrent_test

import (
	"bytes"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// everyChange returns a log that changes swarms and records in every way there is.
func everyChange(t *testing.T) (log []logged) {
	r := newRig(t, shortIntervalMs)
	r.record = func(atMs int64, command []byte) { log = append(log, logged{atMs, command}) }
	r.policy.Revision, r.policy.PeersPerMember = r.policy.Revision+1, 2
	call(r, torrent.SetPolicy, r.policy)
	bustle(r, 1, 600)

	random := rand.New(rand.NewPCG(1, 6))
	crowd := make(torrent.Announces, 200) // more than one piece holds
	for i := range crowd {
		crowd[i] = *seeder(7, 1+i%70)
		crowd[i].PeerID[19], crowd[i].Key, crowd[i].Left = byte(i), uint64(2*i+1), int64(i%2)<<30
	}
	call(r, torrent.ImportPeers, crowd)
	reportedMs := r.nowMs
	for step := range 600 {
		a := &crowd[random.IntN(len(crowd))]
		switch advancePeer(random, a); step % 10 {
		case 0:
			a.PeerID[18]++ // a new peer id
		case 1:
			a.Addr = netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x20, 15: byte(step)}), 1)
		case 2:
			r.pass(2000)
			r.finalize()
		case 3:
			a.Addr = addrOf(1000 + step)
		}
		r.mustAnnounce(a)
		event := model.WitnessEvent{Host: 3, Witness: fmt.Sprint(step / 40), InfoHash: a.InfoHash}
		switch {
		case step%40 == 0:
			event.Join = &model.WitnessJoin{PeerID: model.PeerID(hashOf(step)), Addr: addrOf(2000 + step)}
		case step%10 == 1 || step%10 == 3:
			r.nowMs++
			event.Report = &model.WitnessReport{
				Seq: uint64(step), Period: model.Period{FromMs: reportedMs, ToMs: r.nowMs}, Final: step%80 == 33, Peers: []model.PeerObservation{{Addr: a.Addr}},
			}
			reportedMs = r.nowMs
		default:
			continue
		}
		call(r, torrent.Witness, torrent.WitnessEvents{event})
	}
	for id := range 80 { // more than a swarm holds for one member, of which each ends a token of the one before
		a := launch(8, id/2, id)
		a.Left, a.Authorization.Grant = 100, model.TokenGrant(id+1)
		copy(a.PeerID[:], []string{"-TR3000-", "-qB4520-"}[id/2%2])
		if id%2 == 1 {
			a.Left = 0
		}
		r.mustAnnounce(a)
		a.Event, a.Downloaded, a.Left, a.PeerID[8] = model.EventNone, 50, a.Left/2, byte('0'+id/2%2^1)
		r.mustAnnounce(a)
	}
	haunt(r)
	r.deliver()
	call(r, torrent.EraseMember, 3)
	call(r, torrent.DeleteTorrent, hashOf(2))
	for range 8 {
		r.pass(model.DayMs / 2)
		r.finalize()
		r.mustAnnounce(&crowd[0])
	}
	return log
}

// A change that skipped preserve or edit would reach a snapshot from before it.
func TestALazySnapshotIgnoresEachCommand(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	log := everyChange(t)
	for _, piecesMax := range []int{0, 12} {
		shard, random := newRig(t, shortIntervalMs).shard, rand.New(rand.NewPCG(2, 6))
		for i, entry := range log {
			want := shard.Snapshot(nil)
			next, stop := iter.Pull(shard.LazySnapshot())
			var got []byte
			for range random.IntN(piecesMax + 1) {
				piece, _ := next()
				got = append(got, piece...)
			}
			shard.Apply(fsm.Stamp{AtMs: entry.atMs}, entry.command, false)
			for piece, more := next(); more; piece, more = next() {
				got = append(got, piece...)
			}
			stop()
			if !bytes.Equal(got, want) {
				t.Fatalf("command %d, with code %d, changed a lazy snapshot", i, entry.command[0])
			}
		}
	}
}

// Up to four snapshots are under way, and they end in any order.
func TestOverlappingSnapshotsIgnoreEachOther(t *testing.T) {
	type underWay struct {
		next func() ([]byte, bool)
		want []byte
	}
	shard, random := newRig(t, shortIntervalMs).shard, rand.New(rand.NewPCG(3, 6))
	var slots [4]underWay
	finished := 0
	for i, entry := range everyChange(t) {
		shard.Apply(fsm.Stamp{AtMs: entry.atMs}, entry.command, false)
		u := &slots[random.IntN(1+i/200%len(slots))]
		if u.next == nil {
			next, stop := iter.Pull(shard.LazySnapshot())
			t.Cleanup(stop)
			*u = underWay{next, shard.Snapshot(nil)}
		}
		for n := random.IntN(12); n > 0 && u.next != nil; n-- {
			piece, more := u.next()
			if !bytes.HasPrefix(u.want, piece) || !more && len(u.want) > 0 {
				t.Fatalf("a lazy snapshot had changed by command %d", i)
			}
			u.want = u.want[len(piece):]
			if !more {
				u.next, finished = nil, finished+1
			}
		}
	}
	if finished < 100 {
		t.Errorf("only %d snapshots were finished", finished)
	}
}

func TestALazySnapshotIgnoresAnotherAndARestore(t *testing.T) {
	r := newRig(t, shortIntervalMs)
	empty := r.shard.Snapshot(nil)
	bustle(r, 1, 300)
	first, firstPieces := r.shard.Snapshot(nil), r.shard.LazySnapshot()
	second, secondPieces := r.shard.Snapshot(nil), r.shard.LazySnapshot()
	r.mustAnnounce(seeder(1, 1))
	if err := r.shard.Restore(empty); err != nil {
		t.Fatal(err)
	}
	bustle(r, 2, 300)
	if !bytes.Equal(fsmtest.Join(nil, firstPieces), first) || !bytes.Equal(fsmtest.Join(nil, secondPieces), second) {
		t.Fatal("a lazy snapshot changed")
	}
}

// A restore rebuilds all that a shard derives and keeps up to date, so a shard
// that is restored before each command would show anything that went stale.
func TestNothingDerivedGoesStale(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	steady, restored := newRig(t, shortIntervalMs), newRig(t, shortIntervalMs)
	for i, entry := range everyChange(t) {
		restored.restart()
		at, gauges := fsm.Stamp{AtMs: entry.atMs}, torrent.ReadGauges.Encode(&codec.Empty{})
		if !bytes.Equal(steady.shard.Apply(at, entry.command, true), restored.shard.Apply(at, entry.command, true)) ||
			!bytes.Equal(steady.shard.Query(gauges), restored.shard.Query(gauges)) ||
			!bytes.Equal(steady.shard.Snapshot(nil), restored.shard.Snapshot(nil)) {
			t.Fatalf("they differ after command %d, with code %d", i, entry.command[0])
		}
	}
}

func TestALongQueryIgnoresLaterCommands(t *testing.T) {
	shard, twin := newRig(t, shortIntervalMs).shard, newRig(t, shortIntervalMs).shard
	var unfinished []func() []byte
	var want [][]byte
	for _, entry := range everyChange(t) {
		for _, query := range [][]byte{torrent.Due.Encode(&codec.Empty{}), torrent.Sealed.Encode(&torrent.SealedRequest{})} {
			unfinished, want = append(unfinished, shard.BeginQuery(query)), append(want, twin.Query(query))
		}
		shard.Apply(fsm.Stamp{AtMs: entry.atMs}, entry.command, false)
		twin.Apply(fsm.Stamp{AtMs: entry.atMs}, entry.command, false)
	}
	for i, finish := range unfinished {
		if !bytes.Equal(finish(), want[i]) {
			t.Fatalf("query %d of %d saw a later command", i, len(want))
		}
	}
}
