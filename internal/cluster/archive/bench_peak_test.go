package archive

import (
	"encoding/binary"
	"flag"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/yield"
)

var peakRows = flag.Int("peak-rows", 10_000_000, "stretches that BenchmarkPeak writes")

// BenchmarkPeak writes what four member shards do at the largest site's peak, which is 2 million rows a minute: a small
// row by member for each stretch of seeding, and the feed's pages in order. Compactions are never behind, and never rest.
func BenchmarkPeak(b *testing.B) {
	const shards, members, perEntry, eventBytes = 4, 100_000, 200, 31
	store, err := Open(vfs.Default, b.TempDir(), slog.New(slog.DiscardHandler), Serving)
	must(b, err)
	store.spreading.Store(false)
	b.ReportAllocs()
	random, began := rand.NewChaCha8([32]byte{}), yield.ProcessCPU()
	key, page := make([]byte, 1+8+20+8), make([]byte, perEntry*eventBytes)
	for entry := range uint64(*peakRows / perEntry) {
		group, err := store.Group(fsm.NewGroup(fsm.KindMember, int(entry%shards)))
		must(b, err)
		group.Enter(1 + entry)
		for range perEntry {
			_, _ = random.Read(key[9:29])
			key[0] = 't'
			binary.BigEndian.PutUint64(key[1:], random.Uint64()%members)
			binary.BigEndian.PutUint64(key[29:], entry<<16|random.Uint64()>>48)
			group.Put(key, key[9:13])
		}
		_, _ = random.Read(page)
		group.Put(fsm.Key('e', entry), page)
		group.Commit()
		for entry%perEntry == 0 && (group.spillStarted.Load() || store.db.Metrics().Compact.NumInProgress > 0) {
			time.Sleep(time.Millisecond)
		}
	}
	must(b, store.Flush())
	metrics, rows := store.db.Metrics(), float64(*peakRows)
	var compacted uint64
	for _, level := range metrics.Levels {
		compacted += level.TableBytesCompacted
	}
	b.Log(metrics)
	b.ReportMetric(float64(yield.ProcessCPU()-began)/rows, "cpu-ns/row")
	b.ReportMetric(float64(compacted)/rows, "compacted-B/row")
	b.ReportMetric(float64(metrics.Total().TablesSize)/rows, "disk-B/row")
	must(b, store.Close())
}
