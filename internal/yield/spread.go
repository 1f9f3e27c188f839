package yield

import "time"

// Both are chosen.
const (
	// shortestSpreadRest makes a rest worth its waking.
	shortestSpreadRest = 3 * time.Millisecond
	// spreadCreditMax is how much of a delay a stream may make up for.
	spreadCreditMax = 50 * time.Millisecond
)

// Spread keeps a stream to a rate. The lane gives a job every processor that is idle, but the kernel and the disk know of
// no lane, so announces still wait while it runs at full speed. The zero value is ready to use.
type Spread struct{ dueAt time.Time }

// RestAfter notes that so many more bytes have passed, and returns for how long the job should now leave the lane, if at all.
func (s *Spread) RestAfter(bytes int, bytesPerSec int64) time.Duration {
	now := time.Now()
	if earliest := now.Add(-spreadCreditMax); s.dueAt.Before(earliest) {
		s.dueAt = earliest
	}
	s.dueAt = s.dueAt.Add(time.Duration(bytes) * time.Second / time.Duration(bytesPerSec))
	if rest := s.dueAt.Sub(now); rest >= shortestSpreadRest {
		return rest
	}
	return 0
}
