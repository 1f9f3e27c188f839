package pipeline

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func (s *site) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s *site) tick(shards ...fsm.Group) {
	for _, shard := range shards {
		_, err := torrent.Tick.Call(s, shard, &torrent.TickRequest{Served: true})
		s.must(err)
	}
}

// sequence returns member 1's account after a run of the Sequencer.
func (s *site) sequence() *ledger.Account {
	shard := layout.MemberGroups()[0]
	if err := (&Sequencer{Caller: s, Layout: layout.Fixed(), Shard: shard}).Run(s.nowMs); !errors.Is(err, fsm.ErrUnavailable) {
		s.must(err)
	}
	account, err := ledger.GetMember.Call(s, shard, new(model.MemberID(1)))
	s.must(err)
	return &account
}

// stepsOf returns what takes a torrent shard's due windows to the member shard.
func (s *site) stepsOf(shard fsm.Group) []func() {
	finalizer, courier := Finalizer{Caller: s, Layout: layout, Shard: shard}, Courier{Caller: s, Shard: shard}
	courier.BringPolicy(layout, func() model.Policy { return s.policy })
	return []func(){
		func() { s.tick(shard) },
		func() {
			due, err := finalizer.due(new(unread), false)
			s.must(errors.Join(err, finalizer.seal(due, newPriorReader(&finalizer), new(unread))))
		},
		func() { s.must(finalizer.Run()) },
		func() {
			_, err := courier.Collect()
			s.must(err)
		},
		func() { s.must(courier.Drain()) },
	}
}

func (s *site) finish(shards ...fsm.Group) {
	for _, shard := range shards {
		for _, step := range s.stepsOf(shard) {
			step()
		}
	}
}

// withDueWindows has member 1 seed a torrent in each shard, each with another multiplier. Each leecher reports most of
// its download and crashes, and the allowance is too small for all the rest. No shard has seen the windows fall due.
func withDueWindows(t *testing.T) *site {
	return withDueWindowsUnder(t, model.DefaultPolicy(60_000, 60_000), 82)
}

func withDueWindowsUnder(t *testing.T, policy model.Policy, reportedPercent int64) *site {
	const size = 1 << 30
	s, periodMs := newSite(t, policy), policy.WindowMs
	hashes := map[fsm.Group]model.InfoHash{}
	for i := byte(0); len(hashes) < layout.TorrentShards; i++ {
		hashes[layout.TorrentGroup(model.InfoHash{i})] = model.InfoHash{i}
	}
	for _, sent := range []int64{0, size} {
		s.nowMs += periodMs / 2
		s.tick(layout.TorrentGroups()...)
		for i, shard := range layout.TorrentGroups() {
			got := sent * reportedPercent / 100
			for _, a := range []model.Announce{{Member: 1, Uploaded: sent}, {Member: model.MemberID(2 + i), Downloaded: got, Left: size - got}} {
				a.InfoHash, a.Terms = hashes[shard], model.Terms{Size: size, UpPercent: model.Percent(100 * (1 + i)), DownPercent: 100}
				_, err := s.Propose(shard, torrent.AppendAnnounce(nil, &a))
				s.must(err)
			}
		}
	}
	s.nowMs += s.policy.DueAfterMs()
	return s
}

func TestTheOrderOfTheShardsStepsChangesNoHistory(t *testing.T) {
	var want []byte
	for seed := range uint64(100) {
		s, random := withDueWindows(t), rand.New(rand.NewPCG(seed, 0))
		var steps [][]func()
		var order []int
		for i, shard := range layout.TorrentGroups() {
			steps = append(steps, s.stepsOf(shard))
			for range steps[i] {
				order = append(order, i)
			}
		}
		for range seed % 20 { // few swaps leave one shard far behind
			i, j := random.IntN(len(order)), random.IntN(len(order))
			order[i], order[j] = order[j], order[i]
		}
		for _, i := range order {
			steps[i][0]()
			steps[i] = steps[i][1:]
			s.sequence()
		}
		history, err := ledger.History.Call(s, layout.MemberGroups()[0], &ledger.HistoryRequest{Member: 1})
		if account := s.sequence(); err != nil || int(account.Last.Verdicts()) != layout.TorrentShards {
			t.Fatalf("the order %v leaves %d verdicts (%v)", order, account.Last.Verdicts(), err)
		}
		if got := codec.Encode(&history); want == nil {
			want = got
		} else if !bytes.Equal(got, want) {
			t.Fatalf("the order %v leaves another history", order)
		}
	}
}
