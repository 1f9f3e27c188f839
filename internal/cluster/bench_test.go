package cluster

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// hollow does no work, so that a benchmark shows the replication layer's own cost.
type hollow struct{ reply [330]byte }

func (m *hollow) Apply(fsm.Stamp, []byte, bool) []byte { return m.reply[:] }
func (m *hollow) Query([]byte) []byte                  { return nil }
func (m *hollow) Snapshot(dst []byte) []byte           { return append(dst, 1) }
func (m *hollow) Restore([]byte) error                 { return nil }

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSubmit offers announce-sized commands at a fixed rate to three nodes
// in turn. Its CPU figure is for all three together.
func BenchmarkSubmit(b *testing.B) {
	for _, rate := range []struct {
		name      string
		perSecond int
	}{{"1100", 1100}, {"20k", 20_000}, {"100k", 100_000}, {"400k", 400_000}} {
		b.Run(rate.name, func(b *testing.B) {
			r := newRig(b)
			r.factory = func(fsm.Group, fsm.Archive) fsm.StateMachine { return new(hollow) }
			layout := fsm.Layout{TorrentShards: 12, MemberShards: 4}
			for i := range r.configs {
				r.configs[i].Layout, r.configs[i].SnapshotAfterBytes = layout, 0
			}
			r.found()
			for b.Loop() {
				offer(b, r, layout.TorrentGroups(), rate.perSecond, 8*rate.perSecond)
			}
		})
	}
}

func offer(b *testing.B, r *rig, groups []fsm.Group, perSecond, count int) {
	command, waits := make([]byte, 100), make([]time.Duration, count)
	var refused atomic.Int64
	var answered sync.WaitGroup
	answered.Add(count)
	began, cpu := time.Now(), cpuTime(b)
	for i := range count {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(perSecond))
		time.Sleep(time.Until(due))
		r.node(i%3).Submit(groups[i/3%len(groups)], command, func(_ []byte, err error) {
			waits[i] = time.Since(due)
			if err != nil {
				refused.Add(1)
			}
			answered.Done()
		})
	}
	answered.Wait()
	b.ReportMetric(float64(cpuTime(b)-cpu)/1e3/float64(count), "cpu-µs/command")
	slices.Sort(waits)
	b.ReportMetric(waits[count/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(waits[count*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(float64(refused.Load()), "refused")
}
