package directory

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestADirectorySnapshotIgnoresLaterChanges(t *testing.T) {
	f := start(t)
	rows := Rows{Members: memberRows(3, 5000)}
	for i := range 5000 {
		rows.Torrents = append(rows.Torrents, TorrentRow{InfoHash: model.InfoHash{2, byte(i), byte(i >> 8)}, Size: 100, PieceLength: 10})
	}
	f.must(Import(f.Twins, f.act(), &rows))
	want, pieces := f.Snapshot(nil), fsm.LazySnapshot(f.Directory)

	f.must(Import(f.Twins, f.act(), &Rows{Members: []MemberRow{{ID: 4000, Passkey: passkey(9999)}, {ID: 9000, Passkey: passkey(9000)}, {ID: 4999, Passkey: passkey(9998)}}}))
	rows.Members, rows.Torrents[4999].Size = nil, 200
	f.must(Import(f.Twins, f.act(), &rows))
	var got []byte
	count := 0
	for piece := range pieces {
		got, count = slices.Concat(got, piece), count+1
	}
	if !bytes.Equal(got, want) || bytes.Equal(want, f.Snapshot(nil)) || count < 4 {
		t.Errorf("%d pieces gave %d bytes that are not the %d of the snapshot", count, len(got), len(want))
	}
}
