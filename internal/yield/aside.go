package yield

import (
	"os"
	"runtime"
	"sync"
)

// Aside runs a computation that takes a large part of a second and has no place to
// call Yield. It gets a processor and a thread of its own, so that it is the kernel
// which takes its core away, and at once. The thread has a low priority, but still
// gets a quarter of a busy core.
//
// Adding the processor stops the world briefly, and first waits for a collection
// that is under way. So this is not for frequent use.
func Aside(work func()) {
	spare.borrow()
	defer spare.giveBack()
	done := make(chan struct{})
	go func() {
		defer close(done)
		lowerPriority()
		work()
	}()
	<-done
}

// spare is one more processor than the process has cores, while anyone borrows it.
var spare spareProcessor

type spareProcessor struct {
	mu        sync.Mutex
	borrowers int
	usual     int
}

func (s *spareProcessor) borrow() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.borrowers++
	if s.borrowers == 1 {
		s.usual = runtime.GOMAXPROCS(0)
		runtime.GOMAXPROCS(s.usual + 1)
	}
}

func (s *spareProcessor) giveBack() {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch s.borrowers--; {
	case s.borrowers > 0:
	case os.Getenv("GOMAXPROCS") == "":
		runtime.SetDefaultGOMAXPROCS() // which goes on following the container's limit
	default:
		runtime.GOMAXPROCS(s.usual)
	}
}
