package wal

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// BenchmarkWrite syncs as a node does at 20,000 and 100,000 announces a second:
// an entry for each of four of twelve groups, which snapshot after 12 MB.
func BenchmarkWrite(b *testing.B) {
	for _, entryBytes := range []int{700, 3500} {
		b.Run(strconv.Itoa(entryBytes), func(b *testing.B) {
			dir := filepath.Join(b.TempDir(), "log")
			must(b, Create(vfs.Default, dir, Options{}))
			log, _, err := Open(vfs.Default, dir, Options{})
			must(b, err)
			timeWrites(b, log, entryBytes)
			must(b, log.Close())
			began := time.Now()
			log, _, err = Open(vfs.Default, dir, Options{})
			must(b, err)
			b.ReportMetric(time.Since(began).Seconds()*1e3, "open-ms")
			must(b, log.Close())
		})
	}
}

func timeWrites(b *testing.B, log *Log, entryBytes int) {
	const groups, perSync, snapshotBytes = 12, 4, 12 << 20
	noise := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	var waits []time.Duration
	var before, after syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	for n := 0; b.Loop(); {
		records := make([]replica.Record, perSync)
		for i := range records {
			group, index, period := n%groups, n/groups+1, snapshotBytes/entryBytes
			entry := &raftpb.Entry{Index: new(uint64(index)), Data: noise[n*entryBytes%(len(noise)-entryBytes):][:entryBytes]}
			records[i] = replica.Record{Group: fsm.Group(group), State: noise[:60], Entries: []*raftpb.Entry{entry}}
			n++
			if (index+group*period/groups)%period == 0 {
				records[i].Compact = uint64(index - 1)
			}
		}
		began := time.Now()
		must(b, log.Write(records))
		waits = append(waits, time.Since(began))
	}
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	cpu := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	slices.Sort(waits)
	b.ReportMetric(float64(cpu)/1e3/float64(b.N), "cpu-µs/sync")
	b.ReportMetric(float64(after.Oublock-before.Oublock)*512/float64(b.N*perSync*entryBytes), "disk-bytes/byte")
	for unit, rank := range map[string]int{"p50-ms": b.N / 2, "p99-ms": b.N * 99 / 100, "p99.9-ms": b.N * 999 / 1000} {
		b.ReportMetric(waits[rank].Seconds()*1e3, unit)
	}
}
