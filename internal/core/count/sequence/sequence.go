// Package sequence counts the announces of a peer that numbers them with seq.
//
// They are read in order of number. Those behind a missing number are kept and read
// again when it arrives, so the total does not depend on the order of arrival.
package sequence

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// StepsMax bounds the announces that wait behind missing numbers. Past it the
// oldest missing number is given up, and counts nothing if it comes after all.
const StepsMax = 64

// Kind is an announce's model.Event, with the bits below added from feature level 2.
type Kind uint8

const (
	// MayStart marks an event other than started with which some clients begin a run.
	MayStart Kind = 1 << 6
	// MayBeOnDisk marks a downloaded that could be what the client has on its disk.
	MayBeOnDisk Kind = 1 << 7
	// Exact marks a step that has its Left, and is read by the rules of feature level 3 (exact.go).
	Exact Kind = 1 << 5
	// Wasteful marks an Exact step of a run in which pieces have failed their check.
	Wasteful Kind = 1 << 4
	// Resets marks an Exact step of a client that is known to resume from zero.
	Resets Kind = 1 << 3
)

func (k Kind) is(event model.Event) bool {
	return k&^(MayStart|MayBeOnDisk|Exact|Wasteful|Resets) == Kind(event)
}

// Step stands for the announces numbered First to Last, of which only the last
// one's counters matter.
type Step struct {
	First, Last          uint64
	Uploaded, Downloaded int64
	Kind                 Kind
	Left                 int64
}

// Code implements codec.Value.
func (s *Step) Code(c *codec.Coder) {
	codec.Uint(c, &s.First)
	codec.Uint(c, &s.Last)
	codec.Int(c, &s.Uploaded)
	codec.Int(c, &s.Downloaded)
	codec.Uint(c, &s.Kind)
	if s.exact() {
		codec.Int(c, &s.Left)
	}
}

// Tally is the result of reading a peer's announces in order of number.
type Tally struct {
	Seq                  uint64
	Uploaded, Downloaded int64 // the marks of the last run
	sumUp, sumDown       int64 // what has been counted on the way
	Left, Wanted         int64 // the last step's left, and that plus its downloaded
	Stopped              bool
	Runs                 uint8 // wraps; only a change matters
}

func (t *Tally) code(c *codec.Coder) {
	codec.Uint(c, &t.Seq)
	for _, n := range []*int64{&t.Uploaded, &t.Downloaded, &t.sumUp, &t.sumDown} {
		codec.Int(c, n)
	}
	codec.Bool(c, &t.Stopped)
	codec.Uint(c, &t.Runs)
}

// Fell reports whether counters lie below marks. Clients take wasted bytes out
// of downloaded again, so that counts only once it has halved.
func Fell(uploaded, downloaded, markUp, markDown int64) bool {
	return uploaded < markUp || downloaded < markDown-downloaded
}

// read takes the next step. Counters that fell open a run only if something
// else points to one too: the event, a stopped before, or a missing number.
func (t *Tally) read(s Step) {
	if s.exact() {
		t.turnTo(&s)
	} else if Fell(s.Uploaded, s.Downloaded, t.Uploaded, t.Downloaded) &&
		(s.Kind.is(model.EventStarted) || s.Kind&MayStart != 0 || t.Stopped || s.First != t.Seq+1) {
		if s.Kind&MayBeOnDisk == 0 || Fell(0, s.Downloaded, 0, t.Downloaded) {
			t.Downloaded = 0
		}
		t.Uploaded = 0
		t.Runs++
	}
	t.sumUp = model.Add(t.sumUp, max(0, s.Uploaded-t.Uploaded))
	t.sumDown = model.Add(t.sumDown, max(0, s.Downloaded-t.Downloaded))
	t.Uploaded, t.Downloaded = max(t.Uploaded, s.Uploaded), max(t.Downloaded, s.Downloaded)
	t.Seq, t.Stopped = s.Last, s.Kind.is(model.EventStopped)
}

// Gaps keeps the announces that follow a missing number.
type Gaps struct {
	contiguous Tally  // up to the first missing number
	steps      []Step // after it, in order
	// countedUp and countedDown are the highest sums so far.
	countedUp, countedDown int64
}

// Code implements codec.Value.
func (g *Gaps) Code(c *codec.Coder) {
	g.contiguous.code(c)
	codec.Slice(c, &g.steps)
	codec.Int(c, &g.countedUp)
	codec.Int(c, &g.countedDown)
	if slices.ContainsFunc(g.steps, Step.exact) {
		codec.Int(c, &g.contiguous.Left)
		codec.Int(c, &g.contiguous.Wanted)
	}
}

// Waiting returns the number of steps behind missing numbers.
func (g *Gaps) Waiting() int { return len(g.steps) }

// Result is what one announce changes.
type Result struct {
	Tally                Tally
	Gaps                 *Gaps // nil while no number is missing
	Uploaded, Downloaded int64 // not counted before
}

// Observe reads next after all that led to tally and gaps, which may be nil. It
// returns false, and changes nothing, if the number was seen or given up.
func Observe(tally Tally, gaps *Gaps, next Step) (Result, bool) {
	if gaps == nil {
		if next.First <= tally.Seq {
			return Result{}, false
		}
		if next.First == tally.Seq+1 {
			tally.read(next)
			return Result{Tally: tally, Uploaded: tally.sumUp, Downloaded: tally.sumDown}, true
		}
		gaps = &Gaps{contiguous: tally}
	}
	if inserted := gaps.insert(next); !inserted {
		return Result{}, false
	}
	return gaps.recount(), true
}

// insert adds an announce, unless its number was seen or given up.
func (g *Gaps) insert(s Step) bool {
	i, _ := slices.BinarySearchFunc(g.steps, s.First, func(have Step, seq uint64) int { return cmp.Compare(have.Last, seq) })
	if s.First <= g.contiguous.Seq || i < len(g.steps) && g.steps[i].First <= s.First {
		return false
	}
	if i >= 2 && continues(g.steps[i-2], g.steps[i-1]) && continues(g.steps[i-1], s) {
		s.First = g.steps[i-1].First
		g.steps[i-1] = s
	} else {
		g.steps = slices.Insert(g.steps, i, s)
	}
	stepsMax := StepsMax
	if s.exact() {
		g.fold()
		g.closePlainGaps()
		stepsMax = ExactStepsMax
	}
	for len(g.steps) > stepsMax || len(g.steps) > 0 && g.steps[0].First == g.contiguous.Seq+1 {
		g.contiguous.read(g.steps[0])
		g.steps = slices.Delete(g.steps, 0, 1)
	}
	return true
}

// continues reports whether next plainly follows previous in the same run.
func continues(previous, next Step) bool {
	return next.First == previous.Last+1 && goesOn(previous, next)
}

// goesOn is continues for steps between which numbers may be missing.
func goesOn(previous, next Step) bool {
	return !next.Kind.is(model.EventStarted) && !previous.Kind.is(model.EventStopped) &&
		next.Uploaded >= previous.Uploaded && next.Downloaded >= previous.Downloaded
}

// recount reads all that has arrived.
func (g *Gaps) recount() Result {
	result := Result{Tally: g.contiguous}
	for _, s := range g.steps {
		result.Tally.read(s)
		result.Gaps = g
	}
	result.Uploaded, result.Downloaded = max(0, result.Tally.sumUp-g.countedUp), max(0, result.Tally.sumDown-g.countedDown)
	g.countedUp += result.Uploaded
	g.countedDown += result.Downloaded
	return result
}

// Runs returns Tally.Runs as of the last Result.
func (g *Gaps) Runs() uint8 { return g.recount().Tally.Runs }
