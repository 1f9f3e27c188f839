package yield

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// processors decides GOMAXPROCS, which is the process's own while nobody borrows one more.
var processors processorCount

type processorCount struct {
	mu        sync.Mutex
	borrowers int // for Aside
	usual     int
}

func (p *processorCount) borrow() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.borrowers++; p.borrowers == 1 {
		p.usual = runtime.GOMAXPROCS(0)
		runtime.GOMAXPROCS(p.usual + 1)
	}
}

func (p *processorCount) giveBack() {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch p.borrowers--; {
	case p.borrowers > 0:
	case os.Getenv("GOMAXPROCS") != "":
		runtime.GOMAXPROCS(p.usual)
	default:
		runtime.SetDefaultGOMAXPROCS() // which goes on following the container's limit
	}
}

// Cores returns GOMAXPROCS as it is without Aside.
func Cores() int {
	processors.mu.Lock()
	defer processors.mu.Unlock()
	if processors.borrowers > 0 {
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
