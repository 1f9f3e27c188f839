package admit

import (
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// startsOwedMax is how many starts may be served ahead of the refusals that make up for them.
	startsOwedMax = 256
	// owedFor is how long after the last surplus those are still made up for.
	owedFor = time.Second
)

// Surplus chooses what a node refuses while its cores are full. Its ports only say how much, by marking some requests.
//
// aria2 and libtorrent send no stopped after a start that was refused, and so lose that run, while a routine announce loses
// nothing. So a marked start is served, and a later routine request is refused in its place. If there are too few of
// those, as in a storm, starts are refused after all. The zero value is ready, and racing callers can each pass the limit by one.
type Surplus struct {
	owed atomic.Int32
	// markedAt is when a request was last marked, in Unix nanoseconds.
	markedAt atomic.Int64
}

// Lasts reports whether a request has lately been marked.
func (s *Surplus) Lasts(now time.Time) bool {
	return time.Duration(now.UnixNano()-s.markedAt.Load()).Abs() <= owedFor
}

// Refuses decides on a request that arrived at a time. A scrape's event is model.EventNone.
func (s *Surplus) Refuses(event model.Event, marked bool, at time.Time) bool {
	if s.owed.Load() > 0 && !s.Lasts(at) {
		s.owed.Store(0)
	}
	if marked {
		s.markedAt.Store(at.UnixNano())
	}
	switch owed, starts := s.owed.Load(), event == model.EventStarted; {
	case IsFinal(event):
		return false
	case marked && starts && owed < startsOwedMax:
		s.owed.Add(1)
		return false
	case !marked && !starts && owed > 0:
		s.owed.Add(-1)
		return true
	}
	return marked
}
