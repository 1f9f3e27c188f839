package replica

import (
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// doubt ranks holdovers, and is zero for most. Of two that differ, the more doubtful yields.
type doubt uint8

const (
	// outvoted is that of a machine whose wall clock the last majority disagreed with. Its monotonic clock runs at the same rate.
	outvoted doubt = iota + 1
	// borrowed was taken from a peer's frame, which may have been late.
	borrowed
)

// promptReadingMax is the delay up to which a reading settles a borrowed holdover.
const promptReadingMax = 500 * time.Millisecond

// holdover continues the last time that the clocks agreed on, by this node's monotonic clock. It decides
// between clocks of which no majority agrees.
type holdover struct {
	baseMs int64
	known  bool
	// checkedAt is when another machine last bore it out.
	checkedAt time.Duration
	// alone is set from a silence of all peers until then.
	alone bool

	outvoted, borrowed bool
	borrowedAt         time.Duration
}

// KeptHoldover is a holdover as the next process needs it. Its times are agreed ones.
type KeptHoldover struct {
	// BootTimeMs is when the machine's uptime began, and CheckedAtMs when another machine last bore that out.
	BootTimeMs, CheckedAtMs int64
	// Outvoted says that the last majority disagreed with this machine's clock.
	Outvoted bool
}

// holdoverReading is what a node tells its peers. It is zero if the node has no holdover.
type holdoverReading struct {
	UnixMs int64
	// GainMaxMs is how far ahead it is at most, if its clock runs twice as fast as it should.
	GainMaxMs int64
	Doubt     doubt
}

func (r *holdoverReading) code(c *codec.Coder) {
	codec.Int(c, &r.UnixMs)
	codec.Int(c, &r.GainMaxMs)
	codec.Uint(c, &r.Doubt)
}

func (r holdoverReading) leastMs() int64 { return r.UnixMs - r.GainMaxMs }

// mayHaveGainedOn reports whether the reading disagrees with an earlier time by no more than a fast clock explains.
func (r holdoverReading) mayHaveGainedOn(unixMs int64) bool {
	return r.leastMs() <= unixMs && unixMs < r.UnixMs-clockToleranceMs
}

func (o *holdover) read(now Time) holdoverReading {
	if !o.known {
		return holdoverReading{}
	}
	r := holdoverReading{
		UnixMs:    o.baseMs + now.Elapsed.Milliseconds(),
		GainMaxMs: clockToleranceMs*3/2 + (now.Elapsed-o.checkedAt).Milliseconds()/2,
	}
	if o.borrowed {
		r.Doubt = borrowed
	} else if o.outvoted {
		r.Doubt = outvoted
	}
	return r
}

func (o *holdover) set(unixMs int64, now Time) {
	o.baseMs, o.known = unixMs-now.Elapsed.Milliseconds(), true
}

// hear takes a peer's reading, which has been under way for delayMax at most. If neither is more in doubt, the later
// may have run fast, and yields, unless its lead is too large for that. The other machine has then been suspended.
func (o *holdover) hear(theirs holdoverReading, delayMax time.Duration, now Time) {
	if theirs.UnixMs == 0 {
		return
	}
	own, latestMs := o.read(now), theirs.UnixMs+delayMax.Milliseconds()
	switch {
	case !o.known, theirs.leastMs() > own.UnixMs:
		o.set(theirs.UnixMs, now)
		o.borrowed, o.borrowedAt = true, now.Elapsed
	case own.Doubt > theirs.Doubt && theirs.UnixMs > own.UnixMs:
		o.set(theirs.UnixMs, now)
	case own.Doubt >= theirs.Doubt && latestMs < own.UnixMs && theirs.UnixMs >= own.leastMs():
		o.set(latestMs, now)
	}
	if delayMax < min(promptReadingMax, now.Elapsed-o.borrowedAt) {
		o.borrowed = false
	}
	if agree(theirs.UnixMs, o.read(now).UnixMs) {
		o.checkedAt, o.alone = now.Elapsed, false
	}
}
