package yield

import (
	"runtime"
	"runtime/metrics"
	"time"
)

// These are chosen.
const (
	// shortRest is long enough for a processor to poll the network and to take work from another.
	shortRest = 20 * time.Microsecond
	// longRest leaves a core to another process, or to the collector.
	longRest = time.Millisecond
	// collectionRests leaves most idle time to a collection. The sooner that ends, the less it takes by force.
	collectionRests = 16
)

// place is the right to run one slice at a time.
type place struct {
	holder *Turn
	lapses time.Time     // zero until the holder's slice has begun
	worked time.Duration // since the last rest

	poll      poll
	timer     *Timer
	scheduler scheduler
}

// rest lets all other work go first. On a node with an idle processor it returns at once.
func (p *place) rest(urgent bool) {
	for i := 0; i < collectionRests && !urgent && collecting.Load() && !theLane.answerWaits(); i++ {
		p.sleep(longRest)
	}
	if coresAreWanted() {
		p.sleep(2 * longRest)
		return
	}
	// With no processor idle, nobody else polls the network.
	if othersWait, full := p.scheduler.look(); !othersWait && !full {
		return
	}
	// A processor polls before it takes work from another, so that needs a sleep.
	if polled := p.poll.wait(); polled && !p.scheduler.othersWait() {
		return
	}
	if p.sleep(shortRest); p.scheduler.othersWait() {
		runtime.Gosched() // for the connections that the same poll has found ready
	}
}

func (p *place) sleep(d time.Duration) {
	if p.timer == nil {
		timer, err := NewTimer()
		if err != nil { // out of descriptors, for now
			time.Sleep(d)
			return
		}
		p.timer = timer
	}
	p.timer.Sleep(d)
}

// scheduler is room for a look at Go's.
type scheduler [3]metrics.Sample

func (s *scheduler) othersWait() bool {
	waiting, _ := s.look()
	return waiting
}

// look reports whether any goroutine waits for a processor, and whether none is idle.
func (s *scheduler) look() (othersWait, full bool) {
	waiting, running, processors := &s[0], &s[1], &s[2]
	waiting.Name, running.Name, processors.Name = "/sched/goroutines/runnable:goroutines", "/sched/goroutines/running:goroutines", "/sched/gomaxprocs:threads"
	metrics.Read(s[:])
	return waiting.Value.Uint64() > 0, running.Value.Uint64() >= processors.Value.Uint64()
}
