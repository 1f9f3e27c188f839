package pipeline

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// narrow hosts one torrent shard and, like a cluster, refuses a large command.
// Its member shards know nobody.
type narrow struct {
	shard fsm.StateMachine
	nowMs int64
}

const commandBytesMax = 2 << 20

func (n *narrow) Query(group fsm.Group, query []byte) ([]byte, error) {
	if group.Kind() != fsm.KindTorrent {
		return append([]byte{fsm.ReplyOK}, codec.Encode(new(ledger.MemberIDs))...), nil // an empty list
	}
	return n.shard.Query(query), nil
}

func (n *narrow) Propose(_ fsm.Group, command []byte) ([]byte, error) {
	if len(command) > commandBytesMax {
		return nil, fsm.Refuse(fsm.Invalid, "a command of %d bytes", len(command))
	}
	return bytes.Clone(n.shard.Apply(fsm.Stamp{AtMs: n.nowMs}, command, true)), nil
}

func TestAStormsScorerStateReachesItsNextWindow(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const members, periodMs = 80_000, 60_000
	group := layout.TorrentGroup(model.InfoHash{})
	n := &narrow{
		shard: torrent.New(group, layout, model.DefaultPolicy(periodMs, periodMs), new(fsm.MemoryArchive)), nowMs: model.DayMs,
	}
	var scorerState []byte
	var largest, windows int
	finalizer := Finalizer{Caller: n, Layout: layout, Shard: group, OnScored: func(in *evidence.Inputs, result *evidence.Result) {
		if !bytes.Equal(in.ScorerState, scorerState) {
			t.Errorf("window %d got %d bytes of books, and its predecessor left %d", windows, len(in.ScorerState), len(scorerState))
		}
		scorerState, largest, windows = result.ScorerState, max(largest, len(result.ScorerState)), windows+1
	}}
	for round := range int64(5) {
		n.nowMs += periodMs
		if _, err := torrent.Tick.Call(n, group, &torrent.TickRequest{Served: true}); err != nil {
			t.Fatal(err)
		}
		for member := range model.MemberID(members) {
			a := model.Announce{Member: member + 1, Uploaded: round << 32, Downloaded: round << 30, Left: (9 - round) << 30}
			n.shard.Apply(fsm.Stamp{AtMs: n.nowMs}, torrent.AppendAnnounce(nil, &a), false)
		}
		if err := finalizer.Run(); err != nil {
			t.Fatal(err)
		}
	}
	if windows < 3 || largest <= commandBytesMax {
		t.Errorf("%d windows with books of up to %d bytes prove nothing", windows, largest)
	}
}

func TestAWindowThatCannotBeScoredHoldsUpNoOther(t *testing.T) {
	const periodMs, rounds = 60_000, 20
	one := fsm.Layout{TorrentShards: 1, MemberShards: 1}
	group := one.TorrentGroups()[0]
	n := &narrow{shard: torrent.New(group, one, model.DefaultPolicy(periodMs, periodMs), new(fsm.MemoryArchive)), nowMs: model.DayMs}
	bad, good, scored := model.InfoHash{1}, model.InfoHash{2}, 0
	f := Finalizer{Caller: n, Layout: one, Shard: group, OnScored: func(in *evidence.Inputs, result *evidence.Result) {
		if in.InfoHash == bad {
			result.ScorerState = bytes.Repeat([]byte{99}, 1<<20) // of no known version, and a page by itself
		} else {
			scored++
		}
	}}
	var err error
	for round := range int64(rounds) {
		n.nowMs += periodMs
		if _, err := torrent.Tick.Call(n, group, &torrent.TickRequest{Served: true}); err != nil {
			t.Fatal(err)
		}
		for _, hash := range []model.InfoHash{bad, good} {
			a := model.Announce{Member: 1, InfoHash: hash, Uploaded: round << 20}
			n.shard.Apply(fsm.Stamp{AtMs: n.nowMs}, torrent.AppendAnnounce(nil, &a), false)
		}
		err = f.Run()
	}
	if scored != rounds-3 || err == nil {
		t.Errorf("the other torrent had %d windows scored, and the error is %v", scored, err)
	}
}

func TestAPageInPartsEndsAsAWholeOneDoes(t *testing.T) {
	const periodMs, torrents = 60_000, 300
	one := fsm.Layout{TorrentShards: 1, MemberShards: 1}
	group := one.TorrentGroups()[0]
	finalize := func(inParts bool, overlap func([]func())) (results map[model.InfoHash]window.Digest, pages int) {
		n := &narrow{shard: torrent.New(group, one, model.DefaultPolicy(periodMs, periodMs), new(fsm.MemoryArchive)), nowMs: model.DayMs}
		results = map[model.InfoHash]window.Digest{}
		f := Finalizer{
			Caller: n, Layout: one, Shard: group, OnPage: func() { pages++ }, OnTime: func() bool { return inParts },
			Together: overlap, Overdue: func() bool { return overlap != nil },
			OnScored: func(in *evidence.Inputs, result *evidence.Result) { results[in.InfoHash] = window.DigestOf(result) },
		}
		for round := range int64(6) {
			n.nowMs += periodMs
			for peer := range 10 * torrents {
				a := model.Announce{Member: model.MemberID(1 + peer), InfoHash: model.InfoHash{byte(peer % torrents), byte(peer % torrents >> 8)}, Uploaded: round << 20}
				n.shard.Apply(fsm.Stamp{AtMs: n.nowMs}, torrent.Tick.Encode(&torrent.TickRequest{Served: true}), false)
				n.shard.Apply(fsm.Stamp{AtMs: n.nowMs}, torrent.AppendAnnounce(nil, &a), false)
			}
			if err := f.Run(); err != nil {
				t.Fatal(err)
			}
		}
		return results, pages
	}
	whole, pages := finalize(false, nil)
	parted, parts := finalize(true, nil)
	inTurn := func(calls []func()) { fsm.Together(nil).Do(calls...) }
	backwards := func(calls []func()) {
		slices.Reverse(calls)
		inTurn(calls)
	}
	for _, overlap := range []func([]func()){inTurn, backwards} {
		if overdue, _ := finalize(true, overlap); !maps.Equal(whole, overdue) {
			t.Errorf("overlapping stages finalized %d torrents, or with other results", len(overdue))
		}
	}
	if len(whole) != torrents || !maps.Equal(whole, parted) || parts < 2*pages {
		t.Errorf("%d pages finalized %d torrents, and %d parts %d, alike: %v", pages, len(whole), parts, len(parted), maps.Equal(whole, parted))
	}
}
