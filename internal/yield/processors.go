package yield

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// processors decides GOMAXPROCS, which is the process's own while nobody wants otherwise.
var processors processorCount

type processorCount struct {
	mu        sync.Mutex
	borrowers int  // of one more, for Aside
	halved    bool // see LeaveHalf
	usual     int
}

func (p *processorCount) changed() bool { return p.borrowers > 0 || p.halved }

// change runs edit under the lock, and applies the result.
func (p *processorCount) change(edit func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	wasChanged := p.changed()
	if !wasChanged {
		p.usual = runtime.GOMAXPROCS(0)
	}
	edit()
	count := p.usual
	if p.halved {
		count = Half(count)
	}
	switch {
	case !wasChanged && !p.changed():
	case p.changed() || os.Getenv("GOMAXPROCS") != "":
		runtime.GOMAXPROCS(count + min(p.borrowers, 1))
	default:
		runtime.SetDefaultGOMAXPROCS() // which goes on following the container's limit
	}
}

// Half is how many of so many processors LeaveHalf keeps.
func Half(cores int) int { return (cores + 1) / 2 }

// LeaveHalf has the process run on half of its processors, or on all again. A change stops the world
// briefly.
func LeaveHalf(leave bool) { processors.change(func() { processors.halved = leave }) }

// Cores returns GOMAXPROCS as it is without Aside and LeaveHalf.
func Cores() int {
	processors.mu.Lock()
	defer processors.mu.Unlock()
	if processors.changed() {
		return processors.usual
	}
	return runtime.GOMAXPROCS(0)
}

var (
	origin           = time.Now()
	coresWantedUntil atomic.Int64 // an offset from origin
)

// CoresWanted has background work give way for a while to another process, which Go's scheduler cannot see.
func CoresWanted(d time.Duration) { coresWantedUntil.Store(int64(time.Since(origin) + d)) }

func coresAreWanted() bool { return int64(time.Since(origin)) < coresWantedUntil.Load() }

var childCPU atomic.Int64

// AddChildCPU notes processor time that a child process has used on this one's behalf.
func AddChildCPU(d time.Duration) { childCPU.Add(int64(d)) }

// ChildCPU returns the sum of those.
func ChildCPU() time.Duration { return time.Duration(childCPU.Load()) }

// ProcessCPU returns the processor time that this process has used.
func ProcessCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
