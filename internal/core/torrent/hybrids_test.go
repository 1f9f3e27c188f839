package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The client announces both hashes. The first is deleted and uploaded again, so each counts for a while in the other's place.
func TestAHybridsHashesTakeTurnsWithoutRecounting(t *testing.T) {
	r, first, second := newSiteRig(t), hashOf(1), hashOf(2)
	register := func(hash model.InfoHash) {
		r.must(directory.Import(r, directory.Act{}, &directory.Rows{Torrents: []directory.TorrentRow{{InfoHash: hash, Size: 1000, PieceLength: 10}}}))
	}
	report := func(uploaded int64) {
		r.pass(usualIntervalMs)
		for _, hash := range []model.InfoHash{first, second} {
			a := saying(peerOf(1, 1), periodic, uploaded, 0, 0)
			a.InfoHash = hash
			if _, err := r.directory.Authorize(&a, passkeyOf(1, 0)); err == nil || a.CountOnly {
				r.mustAnnounce(&a)
			}
		}
		r.pass(1000)
	}
	register(second)
	report(0)
	_, err := directory.NameHybrids.Call(r, fsm.Directory, &directory.Hybrids{{V1: first, V2: second}})
	r.must(err)
	report(1000)
	r.must(directory.DeleteTorrent.Do(r, directory.Act{}, &directory.Deletion{InfoHash: first}))
	report(1000)
	report(1200)
	register(first)
	report(1200)
	report(1230)
	if got := r.totals().uploaded; got != 1230 {
		t.Errorf("counted %d of 1230", got)
	}
}
