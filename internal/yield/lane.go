package yield

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

// grace is how long after its slice a job keeps its place. By then it has probably blocked.
const grace = 2 * time.Millisecond

// theLane is the process's, as the processors are.
var theLane lane

// lane bounds the background jobs that are runnable at once, since each would stand in the queue before an announce.
type lane struct {
	mu       sync.Mutex
	places   []*place // only the first GOMAXPROCS are given out
	waiting  []*Turn
	watching bool // a timer will look for places that have lapsed
}

// exchange gives up the job's place, if it has one, and waits for the next.
func (l *lane) exchange(t *Turn, now time.Time, worked time.Duration) *place {
	if t.granted == nil {
		t.granted = make(chan *place, 1)
	}
	l.mu.Lock()
	placeless := t.place == nil && worked > 0
	l.vacate(t, worked)
	l.waiting = append(l.waiting, t)
	l.dispatch(now)
	l.mu.Unlock()
	p := <-t.granted
	if placeless {
		p.worked += worked
	}
	return p
}

// lease starts the time after which a place lapses. Until then its holder alone may use it.
func (l *lane) lease(p *place, sliceEnd time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p.lapses = sliceEnd.Add(grace)
}

func (l *lane) leave(t *Turn, now time.Time, worked time.Duration) {
	if t.place == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.vacate(t, worked)
	l.dispatch(now)
}

func (l *lane) vacate(t *Turn, worked time.Duration) {
	if p := t.place; p != nil && p.holder == t {
		p.holder, p.worked = nil, p.worked+worked
	}
	t.place = nil
}

// dispatch gives the places that are free or have lapsed to the jobs that rank first.
func (l *lane) dispatch(now time.Time) {
	if len(l.waiting) == 0 {
		return
	}
	processors := runtime.GOMAXPROCS(0)
	open := openPlaces(processors)
	for i := 0; i < processors && len(l.waiting) > 0; i++ {
		if i == len(l.places) {
			l.places = append(l.places, new(place))
		}
		p := l.places[i]
		if p.holder != nil && (p.lapses.IsZero() || now.Before(p.lapses)) {
			continue
		}
		next := l.takeFirst(func(t *Turn) bool { return i < open || t.lateness(now) > 0 })
		if next == nil {
			break
		}
		if p.holder != nil {
			p.worked = Slice
		}
		p.holder, p.lapses = next, time.Time{}
		p.holder.granted <- p
	}
	if len(l.waiting) > 0 && !l.watching {
		l.watching = true
		time.AfterFunc(grace, l.watch)
	}
}

// takeFirst returns nil if no job is eligible.
func (l *lane) takeFirst(eligible func(*Turn) bool) (first *Turn) {
	for _, t := range l.waiting {
		if (first == nil || t.rank.Before(first.rank)) && eligible(t) {
			first = t
		}
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(t *Turn) bool { return t == first })
	return first
}

func (l *lane) watch() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.watching = false
	l.dispatch(time.Now())
}

func (l *lane) waitingJobs() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting)
}

// answerWaits reports whether a job that someone waits for needs a place. A long rest would keep it from that before each of its slices.
func (l *lane) answerWaits() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.waiting, func(t *Turn) bool { return t.Work == Answering })
}
