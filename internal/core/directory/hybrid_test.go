package directory

import (
	"errors"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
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
