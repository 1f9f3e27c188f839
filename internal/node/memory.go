package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/frontend/port"
	"github.com/lanternhold/lanternhold/internal/frontend/socket"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	garbageBytes   = 112 << 20
	smallHeapBytes = 640 << 20
	collectionBeat = 3 * time.Second
)

func garbageAllowed(liveBytes uint64) uint64 {
	return max(garbageBytes, min(liveBytes-min(liveBytes, smallHeapBytes), liveBytes/3*2))
}

// collectEarly has switches for comparing ways to collect, read from the file LANTERNHOLD_TRIAL.
func collectEarly(ctx context.Context) {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	timer, _ := socket.NewTimer()
	for sleep.For(ctx, time.Until(time.Now().Truncate(time.Second).Add(time.Second))) {
		text, _ := os.ReadFile(os.Getenv("LANTERNHOLD_TRIAL"))
		has := func(word string) bool { return strings.Contains(string(text), word) }
		percent := 100
		if has("far") || has("off") {
			percent = 2000
		}
		debug.SetGCPercent(percent)
		port.SubmitEvery.Store(int64(8 * time.Millisecond))
		if has("s16") {
			port.SubmitEvery.Store(int64(16 * time.Millisecond))
		} else if has("s1") {
			port.SubmitEvery.Store(int64(time.Millisecond))
		}
		if has("huge") {
			hugePages()
		}
		if has("off") || time.Now().Unix()%3 != 0 {
			continue
		}
		metrics.Read(heap)
		if live := heap[0].Value.Uint64(); heap[1].Value.Uint64() > live+garbageAllowed(live) {
			var done atomic.Bool
			ticked := make(chan struct{})
			go func() {
				for has("tick") && !done.Load() {
					timer.Sleep(500 * time.Microsecond)
				}
				close(ticked)
			}()
			runtime.GC()
			done.Store(true)
			<-ticked
		}
	}
}

func hugePages() {
	maps, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(maps)) {
		span, rest, _ := strings.Cut(line, " ")
		from, to, _ := strings.Cut(span, "-")
		start, _ := strconv.ParseUint(from, 16, 64)
		end, _ := strconv.ParseUint(to, 16, 64)
		if strings.HasPrefix(rest, "rw-p") && end-start > 32<<20 {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, uintptr(start), uintptr(end-start), unix.MADV_HUGEPAGE)
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, uintptr(start), uintptr(end-start), unix.MADV_COLLAPSE)
		}
	}
}
