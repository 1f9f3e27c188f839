package directory

import (
	"errors"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAHybridsSecondHashIsNoTorrentOfItsOwn(t *testing.T) {
	second := model.InfoHash{2}
	for _, registeredFirst := range []bool{true, false} {
		f := start(t)
		register := func() error {
			return Import(f.Twins, f.act(), &Rows{Torrents: []TorrentRow{{InfoHash: second, Size: 100, PieceLength: 10}}})
		}
		if registeredFirst {
			f.must(register())
		}
		_, err := NameHybrids.Call(f.Twins, fsm.Directory, &Hybrids{{V1: hash, V2: second}})
		f.must(err)
		if err := register(); registeredFirst != (err == nil) || err != nil && !strings.Contains(err.Error(), "second hash") {
			t.Errorf("registered first: %v, and then: %v", registeredFirst, err)
		}
		a := model.Announce{Member: 1, InfoHash: second}
		if _, err := f.Authorize(&a, passkey(1)); !errors.Is(err, ErrHybrid) || a.CountOnly || f.AuthorizeImported(&a) {
			t.Errorf("registered first: %v, and its announce gets %v, to be counted: %v", registeredFirst, err, a.CountOnly)
		}
		if _, err := f.Terms(1, second); err == nil {
			t.Errorf("registered first: %v, and a trace's announce would count", registeredFirst)
		}
	}
}

func TestADeletedHybridCountsUnderOneHash(t *testing.T) {
	second := model.InfoHash{2}
	for _, ownRow := range []bool{true, false} {
		f := start(t)
		if ownRow {
			f.must(Import(f.Twins, f.act(), &Rows{Torrents: []TorrentRow{{InfoHash: second, Size: 100, PieceLength: 10}}}))
		}
		_, err := NameHybrids.Call(f.Twins, fsm.Directory, &Hybrids{{V1: hash, V2: second}})
		f.must(err)
		f.must(DeleteTorrent.Do(f.Twins, f.act(), &Deletion{InfoHash: hash}))
		for range 2 {
			counted := 0
			for _, h := range []model.InfoHash{hash, second} {
				a := model.Announce{Member: 1, InfoHash: h}
				if _, err := f.Authorize(&a, passkey(1)); (err == nil || a.CountOnly) && f.HandOver(&a, 0) == nil {
					counted++
				}
			}
			if counted != 1 {
				t.Errorf("the second hash has a row: %v, and %d hashes count without a handover", ownRow, counted)
			}
			f.must(f.Restore(f.Snapshot(nil)))
		}
	}
}

// deleteInTurn registers both hashes, and deletes some.
func deleteInTurn(t *testing.T, second model.InfoHash, deleted ...model.InfoHash) *fixture {
	return start(t).deleteInTurn(second, deleted...)
}

func (f *fixture) deleteInTurn(second model.InfoHash, deleted ...model.InfoHash) *fixture {
	f.must(Import(f.Twins, f.act(), &Rows{Torrents: []TorrentRow{{InfoHash: second, Size: 100, PieceLength: 10}}}))
	_, err := NameHybrids.Call(f.Twins, fsm.Directory, &Hybrids{{V1: hash, V2: second}})
	f.must(err)
	for _, h := range deleted {
		f.must(DeleteTorrent.Do(f.Twins, f.act(), &Deletion{InfoHash: h}))
	}
	return f
}

func (f *fixture) countsOnly(h model.InfoHash) bool {
	a := model.Announce{Member: 1, InfoHash: h}
	_, _ = f.Authorize(&a, passkey(1)) // it is refused either way
	return a.CountOnly
}

// handsOver reports whether an announce of h first hands its client over from the other hash's swarm.
func (f *fixture) handsOver(h, other model.InfoHash) bool {
	a := model.Announce{Member: 1, InfoHash: h}
	_, _ = f.Authorize(&a, passkey(1)) // it may be refused, and count all the same
	last := f.HandOver(&a, 0)
	return last != nil && last.InfoHash == other && last.CountOnly
}

// The client may be one that knows only the first hash.
func TestAHybridsFirstHashCountsUntilTheSecondTakesItsClientOver(t *testing.T) {
	second := model.InfoHash{2}
	for _, deleted := range [][]model.InfoHash{{hash}, {hash, second}} {
		f := deleteInTurn(t, second, deleted...)
		for range 2 {
			if !f.countsOnly(hash) || f.handsOver(hash, second) || !f.handsOver(second, hash) {
				t.Errorf("after the deletion of %v the first hash counts: %v", deleted, f.countsOnly(hash))
			}
			f.must(f.Restore(f.Snapshot(nil)))
		}
	}
	if f := deleteInTurn(t, second, second, hash); !f.countsOnly(hash) || f.countsOnly(second) {
		t.Error("the hash that was deleted first counts, or the other does not")
	}
}

// The second hash has counted since such a deletion, and no record of the first knows that.
func TestAHybridThatWasDeletedBeforeLevel4HandsNobodyOver(t *testing.T) {
	second := model.InfoHash{2}
	f := &fixture{T: t, Twins: fsmtest.New(func(archive fsm.Archive) fsm.StateMachine {
		return New(model.ThirdLevelPolicy(minuteMs, minuteMs), archive)
	})}
	f.Directory = f.Follower.(*Directory)
	f.must(Import(f.Twins, f.act(), &Rows{Members: memberRows(1, 2), Torrents: []TorrentRow{{InfoHash: hash, Size: 100, PieceLength: 10}}}))
	f.deleteInTurn(second, hash)
	f.must(RaiseToLevel4.Do(f.Twins, f.act(), &codec.Empty{}))
	f.must(ChangeMember.Do(f.Twins, f.act(), &MemberChange{ID: 2, Disabled: new(true)}))
	if f.countsOnly(hash) || f.handsOver(second, hash) {
		t.Error("both hashes count")
	}
}
