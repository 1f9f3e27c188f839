package backup

import (
	"crypto/sha256"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// played is a cluster.Source over a backtest.
type played struct {
	*backtest.Engine
	archives map[fsm.Group]*fsm.MemoryArchive
}

func (p played) Stamps() map[fsm.Group]fsm.Stamp {
	stamps := map[fsm.Group]fsm.Stamp{}
	for _, group := range groupsInOrder(p.Layout()) {
		stamps[group] = fsm.Stamp{AtMs: p.NowMs(), Index: 1}
	}
	return stamps
}

func (p played) MomentMs() int64 { return p.NowMs() }

func (played) History(fsm.Group, func(io.Reader) error) error { return nil }

func (p played) State(group fsm.Group, history fsm.Archive) (iter.Seq[[]byte], error) {
	return fsm.Whole(p.Snapshot(group)), p.archives[group].Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		history.Put(key, value)
		return true
	})
}

// play runs a community with cheats and audits, through splits that end in the middle of a doubling.
func play(t *testing.T) played {
	scenario, err := simulate.Find("fakers+ring+addresses")
	must(t, err)
	scenario.Members, scenario.DurationMs = 250, 20*scenario.IntervalMs
	p := played{archives: map[fsm.Group]*fsm.MemoryArchive{}}
	p.Engine, err = backtest.New(backtest.Options{
		WindowMs: scenario.IntervalMs, IntervalMs: scenario.IntervalMs, Layout: fsm.Layout{TorrentShards: 1, MemberShards: 2},
		Founding: func(windowMs, intervalMs int64) model.Policy {
			policy := model.DefaultPolicy(windowMs, intervalMs)
			policy.TransferFeed = true
			return policy
		},
		Archives: func(group fsm.Group) fsm.Archive {
			p.archives[group] = new(fsm.MemoryArchive)
			return p.archives[group]
		},
	})
	must(t, err)
	announces := 0
	_, err = simulate.Run(t.Context(), simulate.Config{Scenario: scenario, Seed: 5, Emit: func(line *trace.Line) error {
		if line.Type == trace.TypeAnnounce {
			if announces++; announces%1500 == 0 && p.Layout().Splits < 5 {
				must(t, p.Split())
			}
		}
		return p.Feed(line)
	}})
	if err != nil || p.Layout().Splits != 5 {
		t.Fatalf("%v, with %+v", err, p.Layout())
	}
	return p
}

// restoredFacts loads a source, delivers what waits in its outboxes, and lists all that readers then find.
func restoredFacts(t *testing.T, source cluster.Source, l fsm.Layout) (facts []string) {
	archives, m := newArchive(t), machines{of: map[fsm.Group]fsm.StateMachine{}}
	defer archives.Close()
	note := func(kind string, value any) { facts = append(facts, fmt.Sprint(kind, " ", value)) }
	waiting := 0
	for _, group := range shardsInOrder(l) {
		history, err := archives.Group(group)
		must(t, err)
		history.Enter(source.Stamps()[group].Index)
		snapshot := stateWith(t, source, group, history)
		m.atMs = source.Stamps()[group].AtMs
		m.of[group], err = restoreMachine(l, group, snapshot, history)
		must(t, err)
		inventory := m.of[group].(fsm.Inventoried).Inventory()
		for key := range contentsOf(t, history) {
			inventory.Found([]byte(key))
		}
		must(t, inventory.Lacks())
		// What follows is written between reads, so it goes to a copy.
		copied := new(fsm.MemoryArchive)
		must(t, history.Scan(nil, []byte{0xff}, func(key, value []byte) bool { copied.Put(key, value); return true }))
		m.of[group], err = restoreMachine(l, group, snapshot, copied)
		if must(t, err); group.Kind() == fsm.KindTorrent {
			waiting += m.of[group].(*torrent.Shard).Outbox().Items()
			must(t, (&pipeline.Courier{Caller: m, Shard: group}).Drain())
			noteTorrents(t, m, group, note)
		}
	}
	for _, group := range l.MemberGroups() {
		noteMembers(t, m, group, note)
	}
	if waiting == 0 {
		t.Error("the outboxes were empty")
	}
	slices.Sort(facts)
	return facts
}

func noteTorrents(t *testing.T, m machines, group fsm.Group, note func(string, any)) {
	for replayed, err := range window.Replay(window.PageRequest{}, func(r *window.PageRequest) (window.Page, error) { return torrent.Recorded.Call(m, group, r) }) {
		must(t, err)
		must(t, replayed.Difference)
		note("window", window.ID{InfoHash: replayed.Inputs.InfoHash, StartMs: replayed.Inputs.Window.FromMs})
	}
	changes, err := torrent.ReadChanges.Call(m, group, &torrent.ChangesRequest{Limit: torrent.PeersPageMax})
	must(t, err)
	for _, peer := range changes.Peers {
		peer.FromBackup = false // which a restore is meant to change
		note("peer", peer)
	}
}

func noteMembers(t *testing.T, m machines, group fsm.Group, note func(string, any)) {
	var err error
	for page := (ledger.FeedPage{More: true}); page.More; must(t, err) {
		page, err = ledger.ReadFeed.Call(m, group, &page.Next)
		for _, account := range page.Accounts {
			note("account", codec.Encode(&account))
			history, err := ledger.History.Call(m, group, &ledger.HistoryRequest{Member: account.Member})
			must(t, err)
			note("history", sha256.Sum256(codec.Encode(&history)))
		}
		for _, activity := range page.Activity {
			note("activity", activity)
		}
	}
	for member := range model.MemberID(251) {
		pairs, err := ledger.ListPairs.Call(m, group, &ledger.Pair{Member: member})
		must(t, err)
		for _, sum := range pairs.Sums {
			note("pair", sum)
		}
	}
}

func TestARestoreIntoMoreShardsKeepsEverythingOnce(t *testing.T) {
	t.Parallel()
	old := play(t)
	want := restoredFacts(t, old, old.Layout())
	for _, kind := range []string{"window", "peer", "account", "activity", "pair"} {
		if !slices.ContainsFunc(want, func(fact string) bool { return strings.HasPrefix(fact, kind) }) {
			t.Errorf("there is no %s to compare", kind)
		}
	}
	to, scratch := fsm.Layout{TorrentShards: 24, MemberShards: 6}, newArchive(t)
	defer scratch.Close()
	got := restoredFacts(t, newEnlarged(old, old.Layout(), to, scratch), to)
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			t.Fatalf("found %.200s\nin place of %.200s", got[i], want[i])
		}
	}
	if len(got) != len(want) {
		t.Errorf("found %d facts of %d", len(got), len(want))
	}
}
