// Package yield lets background work give way to announces.
//
// Go has no priorities. A busy goroutine keeps its processor for 10 ms, and an announce passes through
// about ten goroutines, each of which may wait that long. So all work that no announce waits for runs in
// one lane, which has a place for each processor, or for half of them on a busy node. Jobs take turns of one Slice
// there, and between two slices every runnable goroutine and every ready connection goes first. A step of an
// announce thus waits for one slice at most, however much is due. journal/background-lane.md has the measurements.
//
//	turn := yield.Turn{Work: yield.Scoring}
//	turn.Begin()
//	defer turn.End()
//	for _, window := range windows {
//		score(window)
//		turn.Pause()
//	}
//
// No job starves. One that has waited long goes ahead of newer ones of any kind, and the slices of one that is late
// grow with its lateness, until it runs as any goroutine does. So on a node that has too few cores for everything,
// announces wait and are then shed.
//
// Under testing/synctest computing takes no time, so nothing waits there.
package yield

import "time"

const (
	// Slice is how long background work goes on before others go first.
	Slice = 800 * time.Microsecond
	// lateStep is what a late job's slices grow by.
	lateStep = 400 * time.Microsecond
	// lateSliceMax is what Go gives any goroutine.
	lateSliceMax = 10 * time.Millisecond
)

// Work is a kind of background work.
type Work uint8

// These are the kinds.
const (
	// Answering is what a caller other than an announce waits for, such as a read. Its first slice begins at once.
	Answering Work = iota
	// Following applies the entries of a group that another node leads.
	Following
	Scoring
	// Encoding makes the pieces of a snapshot, and hashes them.
	Encoding
	// Compressing includes expanding.
	Compressing
	// Flushing writes the archive's memory out. Machines wait once too much of that is due.
	Flushing
	Compacting
	// Bulk goes on for minutes and has no deadline, such as an import or the census.
	Bulk
	workKinds
)

// kinds has each Work's label in the metrics, and two times, which are chosen.
var kinds = [workKinds]struct {
	name string
	// patience is for how long it lets more urgent work go ahead.
	patience time.Duration
	// growth is the lateness that adds one lateStep to its slices.
	growth time.Duration
}{
	Answering:   {"answering", 0, 8 * time.Millisecond},
	Following:   {"following", 4 * time.Millisecond, 30 * time.Millisecond},
	Scoring:     {"scoring", 4 * time.Millisecond, 100 * time.Millisecond},
	Encoding:    {"encoding", 8 * time.Millisecond, time.Second},
	Compressing: {"compressing", 8 * time.Millisecond, time.Second},
	Flushing:    {"flushing", 4 * time.Millisecond, 50 * time.Millisecond},
	Compacting:  {"compacting", 8 * time.Millisecond, time.Second},
	Bulk:        {"bulk", 16 * time.Millisecond, time.Second},
}

// Turn is one job's use of the lane, by one goroutine at a time. It must not be copied once it has begun.
//
// A job should End before it blocks. If it does not, its place passes to the next after a short while,
// so no lock that is held across a Pause can stop the lane.
type Turn struct {
	Work Work
	// Due, unless zero, is when the job becomes late.
	Due time.Time

	began  time.Time // zero between End and Begin
	slice  time.Duration
	thread threadClock
	// place is nil in a first slice of Answering, and for a job that is very late. It may have lapsed, which only the lane's lock can tell.
	place *place
	// The lane gives a place to the waiting job with the earliest rank, through granted.
	// A job keeps its rank until it has used a whole Slice, so one that often blocks gets its share too.
	rank    time.Time
	used    time.Duration
	granted chan *place
}

// Begin waits for the job's first slice.
func (t *Turn) Begin() {
	now := time.Now()
	switch {
	case isVirtual(now):
	case t.Work == Answering:
		t.start(now, Slice)
	default:
		t.wait(now, 0)
	}
}

// Spent reports whether Pause would wait.
func (t *Turn) Spent() bool { return t != nil && t.Begun() && time.Since(t.began) >= t.slice }

// Pause is for a point at which the job can stop, and waits there if its slice is over. It is cheap enough
// to call every microsecond. It does nothing between End and Begin, or with a nil Turn.
func (t *Turn) Pause() {
	if t.Spent() {
		now := time.Now()
		t.wait(now, t.stop(now))
	}
}

// End gives the job's place up, if it has one. It does not wait.
func (t *Turn) End() {
	if t.Begun() {
		now := time.Now()
		theLane.leave(t, now, t.stop(now))
	}
}

// Begun reports whether the job is between Begin and End.
func (t *Turn) Begun() bool { return !t.began.IsZero() }

// Do runs work between Begin and End.
func (t *Turn) Do(work func()) {
	t.Begin()
	defer t.End()
	work()
}

// wait ends the last slice, which took worked, and starts the next.
func (t *Turn) wait(asked time.Time, worked time.Duration) {
	extra := t.lateness(asked) / kinds[t.Work].growth * lateStep //nolint:durationcheck // the quotient is a count
	if extra >= lateSliceMax-Slice {
		theLane.leave(t, asked, worked)
		t.start(asked, lateSliceMax)
		return
	}
	if t.rank.IsZero() || t.used >= Slice {
		t.rank, t.used = asked.Add(t.patience(asked)), 0
	}
	p := theLane.exchange(t, asked, worked)
	placed := time.Now()
	now := placed
	if p.worked >= Slice {
		p.rest(t.Work == Answering || t.lateness(asked) > 0)
		p.worked, now = 0, time.Now()
	}
	// A late job makes up only for the time that went to others than the lane. Making up for its wait
	// behind other jobs would gain the lane nothing, and each long slice would lengthen the next.
	slice := Slice - p.worked + min(extra, now.Sub(placed))
	t.place = p
	theLane.lease(p, now.Add(slice))
	measured[t.Work].waited.Add(int64(now.Sub(asked)))
	t.start(now, slice)
}

// patience shrinks as the job gets late, so that it gains on other jobs before it does on announces.
func (t *Turn) patience(now time.Time) time.Duration {
	if t.lateness(now) > 0 {
		return kinds[t.Work].patience / 4
	}
	return kinds[t.Work].patience
}

func (t *Turn) lateness(now time.Time) time.Duration {
	if t.Due.IsZero() {
		return 0
	}
	return max(0, now.Sub(t.Due))
}

func (t *Turn) start(now time.Time, slice time.Duration) {
	t.began, t.slice, t.thread = now, slice, startThreadClock()
}

// stop returns for how long the slice held a processor.
func (t *Turn) stop(now time.Time) time.Duration {
	worked := now.Sub(t.began)
	if worked > 2*Slice {
		worked = min(worked, t.thread.elapsed()) // it may have waited for a disk, or for the kernel
	}
	measured[t.Work].observe(now, worked)
	t.began, t.used = time.Time{}, t.used+worked
	return worked
}

// isVirtual recognizes testing/synctest by its clock, which has no monotonic reading.
// The lane belongs to the whole process, and a bubble may share no channel with that.
func isVirtual(now time.Time) bool { return now == now.Round(0) } //nolint:staticcheck // Equal would ignore that reading
