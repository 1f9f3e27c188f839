package torrent_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

const shortIntervalMs = 60_000

// bustle drives a rig with a seeded mix of every command, and returns what each
// member claimed. Its peers are honest, and every run ends with its stopped.
func bustle(r *rig, seed uint64, steps int) map[model.MemberID]int64 {
	random := rand.New(rand.NewPCG(seed, 3))
	claimed := map[model.MemberID]int64{}
	peers := make([]*model.Announce, 60)
	for i := range peers {
		peers[i] = seeder(random.IntN(3), 1+random.IntN(25))
		peers[i].PeerID[19], peers[i].Key, peers[i].Left = byte(i), uint64(2*i+1), random.Int64N(2)<<30
		peers[i].Seq = uint64(i % 2)
		r.echo(peers[i])
	}
	reports := make([]model.WitnessReport, 3)
	for step := range steps {
		r.pass(random.Int64N(1500))
		a := peers[random.IntN(len(peers))]
		switch n := random.IntN(100); {
		case n < 75:
			claimed[a.Member] += advancePeer(random, a)
			r.echo(a)
		case n < 85:
			i := random.IntN(len(reports))
			reports[i] = model.WitnessReport{
				Seq: reports[i].Seq + 1, Period: model.Period{FromMs: max(epochMs, reports[i].ToMs), ToMs: r.nowMs}, Final: random.IntN(8) == 0,
				Peers: []model.PeerObservation{{Addr: a.Addr, Received: random.Int64N(1 << 20)}},
			}
			if random.IntN(10) > 0 {
				call(r, torrent.Witness, torrent.WitnessEvents{{Host: 1, Witness: "w", InfoHash: hashOf(i), Report: &reports[i]}})
			}
		case n < 88:
			call(r, torrent.Assign, torrent.Assignments{{
				ID: uint64(step + 1), Kind: model.AuditClosed, InfoHash: a.InfoHash, Member: a.Member, Host: 2, Witness: fmt.Sprint(step),
				Period: model.Period{FromMs: r.nowMs, ToMs: r.nowMs + shortIntervalMs}, Shown: random.IntN(3) == 0, ShownPercent: 40,
				Isolated: step%2 == 0,
			}})
		case n < 89:
			r.nowMs += 3 * torrent.OutageGapMs
			r.mustAnnounce(a)
		default:
			r.finalize()
		}
	}
	for r.pass(shortIntervalMs).Open > 0 {
		r.finalize()
	}
	return claimed
}

// advancePeer makes a into its peer's next announce, and returns the upload that adds.
func advancePeer(random *rand.Rand, a *model.Announce) int64 {
	if a.Seq != 0 {
		a.Seq++
	}
	if a.Event == model.EventStopped {
		a.Event, a.Uploaded, a.Downloaded, a.Key = model.EventStarted, 0, 0, a.Key+1000
		return 0
	}
	uploaded, downloaded := random.Int64N(2)*random.Int64N(1<<24), min(a.Left, random.Int64N(1<<27))
	a.Event, a.Uploaded, a.Downloaded, a.Left = model.EventNone, a.Uploaded+uploaded, a.Downloaded+downloaded, a.Left-downloaded
	if random.IntN(10) == 0 {
		a.Event = model.EventStopped
	}
	return uploaded
}

func (r *rig) recorded(request torrent.RecordedRequest) (records []window.Record) {
	for {
		page := call(r, torrent.Recorded, request)
		records, request.After = append(records, page.Records...), page.Next
		if page.Next == nil {
			return records
		}
	}
}

// Every claimed byte reaches the outbox once as usage and once in a finding, and in that order.
func TestBytesAreConserved(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(t, shortIntervalMs)
		claimed := bustle(r, seed, 1500)
		used, judged := map[model.MemberID]int64{}, map[model.MemberID]int64{}
		for _, batch := range r.deliver() {
			for _, u := range batch.Usage {
				used[u.Member] += u.Uploaded
			}
			for _, f := range batch.Findings {
				judged[f.Member] += f.Claimed
				if judged[f.Member] > used[f.Member] {
					t.Fatalf("seed %d: a finding of member %d came before its usage", seed, f.Member)
				}
			}
		}
		for member, want := range claimed {
			if used[member] != want || judged[member] != want {
				t.Errorf("seed %d: member %d claimed %d, used %d and was judged on %d", seed, member, want, used[member], judged[member])
			}
		}
	}
}

type logged struct {
	atMs    int64
	command []byte
}

// A follower that gives no replies, restarts at random and answers queries ends
// in the leader's state. One whose log repeats every command ends with the same
// windows, though its count of announces differs.
func TestReplicasAgree(t *testing.T) {
	for seed := range uint64(6) {
		var log []logged
		leader := newRig(t, shortIntervalMs)
		leader.record = func(atMs int64, command []byte) { log = append(log, logged{atMs, command}) }
		bustle(leader, seed, 1500)
		want := leader.recorded(torrent.RecordedRequest{})

		follower, stutterer := newRig(t, shortIntervalMs), newRig(t, shortIntervalMs)
		random := rand.New(rand.NewPCG(seed, 4))
		pieces, taken := follower.shard.LazySnapshot(), follower.shard.Snapshot(nil)
		for _, entry := range log {
			follower.shard.Apply(fsm.Stamp{AtMs: entry.atMs}, entry.command, false)
			if random.IntN(50) == 0 {
				if !bytes.Equal(fsmtest.Join(nil, pieces), taken) {
					t.Fatalf("seed %d: later commands changed a lazy snapshot", seed)
				}
				call(follower, torrent.ReadStats, codec.Empty{})
				follower.restart()
				call(follower, torrent.Survey, torrent.SurveyRequest{Draw: 3})
				call(follower, torrent.FindCandidates, torrent.CandidatesRequest{Members: []model.MemberID{1, 2}, Limit: 3})
				pieces, taken = follower.shard.LazySnapshot(), follower.shard.Snapshot(nil)
			}
			for range 2 {
				stutterer.shard.Apply(fsm.Stamp{AtMs: entry.atMs}, entry.command, true)
			}
		}
		if !bytes.Equal(follower.shard.Snapshot(nil), leader.shard.Snapshot(nil)) {
			t.Errorf("seed %d: the follower's snapshot differs", seed)
		}
		for name, replica := range map[string]*rig{"follower": follower, "stutterer": stutterer} {
			if got := replica.recorded(torrent.RecordedRequest{Limit: 7}); !reflect.DeepEqual(got, want) {
				t.Errorf("seed %d: the %s's %d windows differ from the leader's %d", seed, name, len(got), len(want))
			}
		}
		requireRarePaths(t, want)
	}
}

func requireRarePaths(t *testing.T, records []window.Record) {
	var missing, trials, outages, silent int
	for _, record := range records {
		in := &record.Inputs
		trials, outages, silent = trials+len(in.Trials), outages+len(in.Outages), silent+len(in.Silent)
		if in.ReportsMissing {
			missing++
		}
	}
	if missing*trials*outages*silent == 0 {
		t.Errorf("%d windows with missing reports, %d trials, %d outages, %d silent leechers", missing, trials, outages, silent)
	}
}

// No bytes may panic a shard, or leave it in a state that it cannot restore.
func FuzzApply(f *testing.F) {
	seeds := map[byte]int{}
	r := newRig(f, shortIntervalMs)
	r.record = func(_ int64, command []byte) {
		seeds[command[0]]++
		if seeds[command[0]]%20 == 1 && seeds[command[0]] < 100 {
			f.Add(command, command, uint32(1000))
		}
	}
	bustle(r, 1, 300)
	r.deliver()
	call(r, torrent.SetPolicy, r.policy)
	call(r, torrent.ImportPeers, torrent.Announces{*seeder(1, 99)})
	call(r, torrent.HoldOutbox, torrent.Lease{ID: 1, ForMs: 1})
	call(r, torrent.Keep, torrent.WindowIDs{{StartMs: epochMs}})
	call(r, torrent.EraseMember, 3)
	call(r, torrent.DeleteTorrent, hashOf(2))
	f.Add(torrent.Survey.Encode(&torrent.SurveyRequest{Draw: 1}), torrent.Recorded.Encode(&torrent.RecordedRequest{}), uint32(0))
	f.Add(torrent.Peers.Encode(&torrent.PeersRequest{Member: 1}), torrent.Tasks.Encode(&torrent.TasksRequest{Host: 2}), uint32(0))
	start, startMs := r.shard.Snapshot(nil), r.nowMs

	f.Fuzz(func(t *testing.T, first, second []byte, gapMs uint32) {
		r := newRig(t, shortIntervalMs)
		if err := r.shard.Restore(start); err != nil {
			t.Fatal(err)
		}
		r.nowMs = startMs
		for _, command := range [][]byte{first, second, first} {
			pieces, taken := r.shard.LazySnapshot(), r.shard.Snapshot(nil)
			r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, command, true)
			r.shard.Query(command)
			r.pass(int64(gapMs))
			r.finalize()
			if !bytes.Equal(fsmtest.Join(nil, pieces), taken) {
				t.Fatal("later commands changed a lazy snapshot")
			}
		}
		r.restart()
	})
}

func FuzzRestore(f *testing.F) {
	r := newRig(f, shortIntervalMs)
	r.mustAnnounce(seeder(1, 1))
	f.Add(r.shard.Snapshot(nil))
	bustle(r, 1, 30)
	f.Add(r.shard.Snapshot(nil))
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		r := newRig(t, shortIntervalMs)
		before := r.shard.Snapshot(nil)
		if err := r.shard.Restore(snapshot); err != nil && !bytes.Equal(r.shard.Snapshot(nil), before) {
			t.Fatal("a refused snapshot changed the shard")
		}
	})
}
