package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// splitting is a followed cluster whose torrent shards split, and that works between any two reads of a follower.
type splitting struct {
	*followed
	layout fsm.Layout
	idle   bool
}

func newSplitting(t *testing.T, seed uint64) *splitting {
	s := &splitting{followed: newFollowed(t, seed, 40*time.Second), layout: layout}
	s.follower.Source = s
	for member := 1; member <= members; member++ {
		s.upload(member, 0)
	}
	return s
}

func (s *splitting) upload(member int, rise int64) {
	s.counters[member] += rise
	a := &model.Announce{
		Member: model.MemberID(member), InfoHash: model.InfoHash{byte(member)}, PeerID: model.PeerID{byte(member)},
		Addr: netip.MustParseAddrPort("192.0.2.1:6881"), Uploaded: s.counters[member], Terms: model.Terms{UpPercent: 100},
	}
	reply, _ := s.Propose(s.layout.TorrentGroup(a.InfoHash), torrent.AppendAnnounce(nil, a))
	must(s.t, torrent.DecodeAnnounceReply(reply, new(model.AnnounceReply)))
}

func (s *splitting) split() {
	parent, child := s.layout.Sides(s.layout.Splits + 1)
	half, err := torrent.Split.Call(s, parent, &fsm.Split{Number: s.layout.Splits + 1})
	must(s.t, err)
	archives := newArchive(s.t)
	s.t.Cleanup(func() { must(s.t, archives.Close()) })
	history, err := archives.Group(child)
	must(s.t, err)
	first := fsm.Stamp{AtMs: s.groups[parent].last().AtMs, Index: replica.ChildStart().Index}
	s.layout, s.groups[child] = s.layout.Including(child), &loggedGroup{
		machine: newMachine(child, history), archive: history, courier: &pipeline.Courier{Caller: s, Shard: child}, half: half,
		log:      append(make([]replica.Entry, first.Index), replica.NewEntry(first, s.causal)),
		counters: append(make([][members + 1]int64, first.Index), s.counters),
	}
	must(s.t, s.groups[child].machine.Restore(half))
}

func (s *splitting) work() {
	switch kind := s.random.IntN(50); {
	case s.idle:
	case kind == 0:
		s.split()
	case kind < 15:
		shards := s.layout.TorrentGroups()
		_ = s.groups[shards[s.random.IntN(len(shards))]].courier.Drain() // a child waits for its parent
	default:
		s.upload(1+s.random.IntN(members), 1+s.random.Int64N(1<<30))
	}
}

func (s *splitting) Logs(_ context.Context, request *cluster.LogRequest) (*cluster.Logs, error) {
	return fsm.Steady(func() fsm.Layout { return s.layout }, func() (*cluster.Logs, error) {
		logs := &cluster.Logs{Level: model.LevelMax, Layout: s.layout, AskedAtMs: s.nowMs, ClosedMs: max(s.nowMs, s.causal.UnixMs())}
		s.causal = replica.StartOf(logs.ClosedMs + 1)
		for _, group := range s.layout.Groups()[1:] {
			s.work()
			g, after := s.groups[group], request.After[group]
			if s.layout.SplitOf(group) > 0 {
				after = cmp.Or(after, replica.ChildStart())
			}
			logs.Excerpts = append(logs.Excerpts, replica.Excerpt{
				Group: group, Finding: replica.Continued, Confirmed: true, After: after, Entries: g.log[after.Index+1:], Reached: g.log[len(g.log)-1].Causal,
			})
		}
		return logs, nil
	})
}

func (s *splitting) State(ctx context.Context, epoch uint64, group fsm.Group, w io.Writer) (fsm.Stamp, error) {
	s.mu.Lock()
	s.work()
	s.mu.Unlock()
	return s.followed.State(ctx, epoch, group, w)
}

// machines is a fsm.Caller for restored ones.
type machines struct {
	of   map[fsm.Group]fsm.StateMachine
	atMs int64
}

func (m machines) Propose(group fsm.Group, command []byte) ([]byte, error) {
	return bytes.Clone(m.of[group].Apply(fsm.Stamp{AtMs: m.atMs}, command, true)), nil
}

func (m machines) Query(group fsm.Group, query []byte) ([]byte, error) {
	return m.of[group].Query(query), nil
}

// requireExact delivers all that restored machines hold. Each member must have what its shard had counted at its last entry.
func (s *splitting) requireExact(restored fsm.Layout, snapshotOf func(fsm.Group) (_ []byte, last uint64)) {
	s.t.Helper()
	m, ends := machines{map[fsm.Group]fsm.StateMachine{}, s.nowMs}, map[fsm.Group]uint64{}
	for _, group := range shardsInOrder(restored) {
		snapshot, last := snapshotOf(group)
		m.of[group], ends[group] = newMachine(group, new(fsm.MemoryArchive)), last
		if must(s.t, m.of[group].Restore(snapshot)); group.Kind() == fsm.KindTorrent {
			must(s.t, (&pipeline.Courier{Caller: m, Shard: group}).Drain())
		}
	}
	for member := model.MemberID(1); member <= members; member++ {
		shard := restored.TorrentGroup(model.InfoHash{byte(member)})
		account, err := ledger.GetMember.Call(m, restored.MemberGroup(member), &member)
		if counted := s.groups[shard].counters[ends[shard]][member]; err != nil || account.Claimed != counted {
			s.t.Errorf("with %+v, member %d has %d bytes of %d: %v", restored, member, account.Claimed, counted, err)
		}
	}
}

func TestEveryMomentOfASplitRestoresExactly(t *testing.T) {
	t.Parallel()
	fromLogs := 0
	for seed := range uint64(4) {
		s := newSplitting(t, seed)
		_ = s.follow(30) // a round fails if splits keep coming
		reader := s.sound()
		if len(reader.Periods()) != 1 {
			t.Errorf("seed %d: the backup has gaps between %v", seed, reader.Periods())
		}
		for range 10 {
			base := reader.Bases[s.random.IntN(len(reader.Bases))]
			p, err := Find(t.Context(), reader, Moment{UntilMs: base.FromMs + s.random.Int64N(base.End.MomentMs-base.FromMs+1)})
			must(t, err)
			s.requireExact(p.Layout, func(group fsm.Group) ([]byte, uint64) {
				return stateOf(t, p.Point, group), p.Shards[group.String()].Index
			})
			fromLogs += p.Layout.Splits - base.Layout.Splits
			must(t, errors.Join(p.Close(), errors.Join(p.Faults...)))
		}
	}
	if fromLogs == 0 {
		t.Error("no restore has applied a split")
	}
}

// salvageLogs loads a salvage from the whole logs of a layout's groups.
func (s *splitting) salvageLogs(saved fsm.Layout) *salvage {
	t, salvaged := s.t, &salvage{layout: layout, copies: map[fsm.Group]*groupCopy{}}
	for _, group := range groupsInOrder(saved) {
		g := s.groups[group]
		log := &replica.Kept{Last: g.last(), Committed: g.last().Index}
		if g.half != nil {
			log.Snapshot = g.log[replica.ChildStart().Index].Stamp
		}
		for _, entry := range g.log[log.Snapshot.Index+1:] {
			log.Entries = append(log.Entries, replica.KeptEntry{Stamp: entry.Stamp, Commands: slices.Collect(entry.Commands())})
		}
		salvaged.copies[group] = &groupCopy{group: group, log: log, unsaved: g.half}
	}
	if must(t, salvaged.findSplits(newMachine)); salvaged.layout != s.layout {
		t.Fatalf("it found %+v", salvaged.layout)
	}
	archives := newArchive(t)
	t.Cleanup(func() { must(t, archives.Close()) })
	for _, c := range salvaged.copies {
		must(t, c.load(newMachine, archives))
	}
	return salvaged
}

func TestSalvageRecoversChildrenThatNoDiskHadSaved(t *testing.T) {
	s := newSplitting(t, 1)
	for s.layout.Splits == 0 {
		s.work()
	}
	salvaged := s.salvageLogs(layout)
	if salvaged.checkSplits() == nil {
		t.Error("a parent from before the split passes beside its child")
	}
	_, err := salvaged.replay()
	must(t, errors.Join(err, salvaged.checkSplits()))
	s.requireExact(s.layout, func(group fsm.Group) ([]byte, uint64) {
		return salvaged.copies[group].stateMachine.Snapshot(nil), salvaged.copies[group].log.Last.Index
	})
}
