package directory

import (
	"errors"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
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
				if _, err := f.Authorize(&a, passkey(1)); err == nil || a.CountOnly {
					counted++
				}
			}
			if counted != 1 {
				t.Errorf("the second hash has a row: %v, and %d hashes count", ownRow, counted)
			}
			f.must(f.Restore(f.Snapshot(nil)))
		}
	}
}

// deleteInTurn registers both hashes, and deletes some.
func deleteInTurn(t *testing.T, second model.InfoHash, deleted ...model.InfoHash) *fixture {
	f := start(t)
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

func TestAHybridsLastReportsCountUnderTheHashThatWasDeletedLast(t *testing.T) {
	second := model.InfoHash{2}
	if last, earlier := deleteInTurn(t, second, second, hash).countsOnly(hash), deleteInTurn(t, second, hash, second).countsOnly(hash); !last || earlier {
		t.Errorf("the first hash counts: %v if it was deleted last, and %v if not", last, earlier)
	}
}

// The client may be one that knows only the first hash.
func TestKnownBugAHybridThatIsServedByItsSecondHashLosesTheFirstsLastReports(t *testing.T) {
	counts := deleteInTurn(t, model.InfoHash{2}, hash).countsOnly(hash)
	knownbug.Expect(t, counts, "the last report under the first hash does not count")
}

func TestAHybridWhoseHashesAreBothDeletedCountsUnderOne(t *testing.T) {
	second := model.InfoHash{2}
	for _, order := range [][]model.InfoHash{{hash, second}, {second, hash}} {
		f := deleteInTurn(t, second, order...)
		if first, other := f.countsOnly(hash), f.countsOnly(second); first == other {
			t.Errorf("after the deletion of %v, both count or neither: %v", order, first)
		}
	}
}
