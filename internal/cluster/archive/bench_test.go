package archive

import (
	"encoding/binary"
	"io"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// BenchmarkExport sends all of four million records, and their last hundredth.
// Keys by member scatter new records among old ones, as verdicts do.
func BenchmarkExport(b *testing.B) {
	const entries, perEntry = 4000, 1000
	for _, order := range []string{"by-time", "by-member"} {
		store, err := Open(vfs.Default, b.TempDir(), slog.New(slog.DiscardHandler), Serving)
		must(b, err)
		group, err := store.Group(fsm.Directory)
		must(b, err)
		random, value := rand.NewChaCha8([32]byte{}), make([]byte, 120)
		for n := range uint64(entries * perEntry) {
			var key []byte
			if order == "by-member" {
				key = binary.BigEndian.AppendUint64(key, random.Uint64()%100_000)
			}
			_, _ = random.Read(value[:40])
			group.Enter(1 + n/perEntry)
			group.Put(binary.BigEndian.AppendUint64(key, n), value)
			if n%perEntry == perEntry-1 {
				group.Commit()
			}
		}
		must(b, store.Flush())
		for name, after := range map[string]uint64{"all": 0, "last": entries * 99 / 100} {
			b.Run(order+"/"+name, func(b *testing.B) {
				for b.Loop() {
					must(b, group.Export(io.Discard, Since(after)))
				}
			})
		}
		must(b, store.Close())
	}
}
