package directory

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// BenchmarkRestore restores the torrents of the largest site.
func BenchmarkRestore(b *testing.B) {
	d := New(model.DefaultPolicy(1_800_000, 1_800_000), nil)
	for i := range 5_000_000 {
		d.torrents.add(Torrent{InfoHash: model.InfoHash{byte(i), byte(i >> 8), byte(i >> 16)}, Size: 1 << 30, PieceLength: 1 << 20, Multipliers: plain()})
	}
	snapshot := d.Snapshot(nil)
	for b.Loop() {
		if err := d.Restore(snapshot); err != nil {
			b.Fatal(err)
		}
	}
}
