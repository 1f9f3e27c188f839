package witness

import (
	"sync/atomic"
	"time"
)

// clock tells the cluster's time, so that reports line up with windows and tasks
// whatever this machine's own clock says.
type clock struct {
	origin   time.Time
	offsetMs atomic.Int64
}

func (c *clock) nowMs() int64 { return c.offsetMs.Load() + time.Since(c.origin).Milliseconds() }

// set takes a reading that the cluster made after askedAt and before now. It
// moves the clock only as far as that proves it wrong, so a slow reply does no harm.
func (c *clock) set(clusterMs int64, askedAt time.Time) {
	least := clusterMs - time.Since(c.origin).Milliseconds()
	most := clusterMs - askedAt.Sub(c.origin).Milliseconds()
	c.offsetMs.Store(min(max(c.offsetMs.Load(), least), most))
}
