package cluster

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/lanternhold/lanternhold/internal/cluster/health"
	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/yield"
)

// A process was paused if a sleep of pauseCheckEvery took twice as long, and it ran meanwhile
// at under pausedShare of its usual rate. Both are chosen, to notice a pause of 200 ms.
const (
	pauseCheckEvery = 100 * time.Millisecond
	pausedShare     = 0.7
)

// watchCPU tells the Host each second how this process fared. Only Linux says, so elsewhere it ends at once.
func (e *engine) watchCPU() {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	watch := cpuWatch{self: self}
	for {
		paused := e.watchForPauses(self, time.Second)
		cpu, err := watch.read()
		if err != nil || e.ctx.Err() != nil {
			return
		}
		cpu.Paused = paused
		e.inbox.enqueue(func() { e.host.SetCPUTime(cpu) })
	}
}

// watchForPauses reports whether the process stood still at some time. A late wakeup alone
// does not show that, since the process may have been too busy for it.
func (e *engine) watchForPauses(self procfs.Proc, length time.Duration) (paused bool) {
	cpuTime := func() time.Duration {
		stat, _ := self.Stat() // cpuWatch.read reports a failure
		return time.Duration(stat.CPUTime() * float64(time.Second))
	}
	var longest, ranInLongest time.Duration
	began, ranBefore := time.Now(), cpuTime()
	last, ran := began, ranBefore
	for last.Sub(began) < length && sleep.For(e.ctx, pauseCheckEvery) {
		now, ranNow := time.Now(), cpuTime()
		if now.Sub(last) > longest {
			longest, ranInLongest = now.Sub(last), ranNow-ran
		}
		last, ran = now, ranNow
	}
	usualCores := (ran - ranBefore).Seconds() / last.Sub(began).Seconds()
	return longest > 2*pauseCheckEvery && ranInLongest.Seconds() < pausedShare*usualCores*longest.Seconds()
}

// cpuWatch sums the kernel's account of each thread.
type cpuWatch struct {
	self      procfs.Proc
	last      map[int]procfs.ProcSchedstat
	lastChild time.Duration
}

// read returns the times since the last call.
func (w *cpuWatch) read() (health.CPUTime, error) {
	// Waiting for the node's own TLS process is no starvation.
	inTLS := yield.ChildCPU() - w.lastChild
	w.lastChild += inTLS
	cpu := health.CPUTime{Cores: yield.Cores(), Ran: inTLS, RanInTLS: inTLS}
	usual, err := w.self.Stat()
	if err != nil {
		return cpu, err
	}
	threads, err := procfs.AllThreads(w.self.PID)
	next := make(map[int]procfs.ProcSchedstat, len(threads))
	for _, thread := range threads {
		stat, statErr := thread.Stat()
		now, err := thread.Schedstat()
		// Scoring runs on threads of low priority, which wait on purpose.
		if statErr != nil || err != nil || stat.Nice > usual.Nice {
			continue
		}
		next[thread.PID] = now
		if before, known := w.last[thread.PID]; known {
			cpu.Ran += time.Duration(now.RunningNanoseconds - before.RunningNanoseconds)
			cpu.Waited += time.Duration(now.WaitingNanoseconds - before.WaitingNanoseconds)
		}
	}
	w.last = next
	return cpu, err
}
