package cluster

import (
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

// watchCPU tells the Host each second how long this process's threads ran, and how
// long they waited for a processor. Only Linux says, so elsewhere it ends at once.
func (e *engine) watchCPU() {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	var last map[int]procfs.ProcSchedstat
	for sleep.For(e.ctx, time.Second) {
		usual, statErr := self.Stat()
		threads, err := procfs.AllThreads(self.PID)
		if statErr != nil || err != nil {
			return
		}
		var ran, waited time.Duration
		next := make(map[int]procfs.ProcSchedstat, len(threads))
		for _, thread := range threads {
			stat, statErr := thread.Stat()
			now, err := thread.Schedstat()
			// Scoring runs on threads of low priority, which wait on purpose.
			if statErr != nil || err != nil || stat.Nice > usual.Nice {
				continue
			}
			next[thread.PID] = now
			if before, known := last[thread.PID]; known {
				ran += time.Duration(now.RunningNanoseconds - before.RunningNanoseconds)
				waited += time.Duration(now.WaitingNanoseconds - before.WaitingNanoseconds)
			}
		}
		last = next
		e.inbox.post(func() { e.host.SetCPUTime(ran, waited, runtime.GOMAXPROCS(0)) })
	}
}
