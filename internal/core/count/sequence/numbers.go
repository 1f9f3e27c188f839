package sequence

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// WaitingMax bounds the steps behind missing numbers. A stretch of missing numbers usually takes two.
const WaitingMax = 1536

// WaitingMin is how many a peer may have whatever its member's other peers keep.
const WaitingMin = 64

// Numbers is what feature level 4 keeps of a peer that sends seq. Its steps are all Exact.
//
// No number is forgotten in silence: past WaitingMax the oldest missing ones are given up, and are refused
// if they come. Behind a missing number only what holds for any announce in its place counts. Lower counters
// without a start count as a new run once that number has been missing for a while.
type Numbers struct {
	gaps Gaps
	// givenUp is the highest number that has been given up.
	givenUp uint64
	// Numbers below lapsed have been missing for long enough. Those below highest have been since highestAtMs.
	lapsed, highest uint64
	highestAtMs     int64
	// level4 keeps that level's tally, in which a run that opens late may count some download twice. It is not stored.
	level4 bool
	// stepsMax, if set, takes the place of WaitingMax. It is not stored.
	stepsMax int
}

// ExtraSteps returns how many steps it has beyond WaitingMin.
func (n *Numbers) ExtraSteps() int { return max(0, len(n.gaps.steps)-WaitingMin) }

// StopGrowing allows it no more extra steps than it has.
func (n *Numbers) StopGrowing() { n.stepsMax = WaitingMin + n.ExtraSteps() }

func (n *Numbers) isOverfull() bool { return len(n.gaps.steps) > cmp.Or(n.stepsMax, WaitingMax) }

// After returns the Numbers of a peer whose announces have all been counted, up to last.
func After(last Step) *Numbers {
	return &Numbers{gaps: Gaps{contiguous: Tally{
		Seq: last.Last, Uploaded: last.Uploaded, Downloaded: last.Downloaded,
		Left: last.Left, Wanted: model.Add(last.Left, last.Downloaded), Stopped: last.Kind.is(model.EventStopped),
	}}}
}

// Behind returns the Numbers that go on from the Gaps of an earlier feature level, which they take over.
func Behind(gaps *Gaps) *Numbers { return &Numbers{gaps: *gaps} }

// Unheard returns the Numbers of a new peer. Its base is its lowest number, whenever that comes.
func Unheard() *Numbers { return &Numbers{gaps: Gaps{contiguous: Tally{Uploaded: noBase}}} }

// Code implements codec.Value.
func (n *Numbers) Code(c *codec.Coder) {
	g := &n.gaps
	g.contiguous.code(c)
	codec.Int(c, &g.contiguous.Left)
	codec.Int(c, &g.contiguous.Wanted)
	codec.Near(c, &g.countedUp, g.contiguous.sumUp)
	codec.Near(c, &g.countedDown, g.contiguous.sumDown)
	codec.Uint(c, &n.givenUp)
	if codec.Slice(c, &g.steps); len(g.steps) > 0 {
		codec.Uint(c, &n.lapsed)
		codec.Uint(c, &n.highest)
		codec.Int(c, &n.highestAtMs)
	}
}

// Last returns the highest number that has been heard.
func (n *Numbers) Last() uint64 {
	if steps := n.gaps.steps; len(steps) > 0 {
		return steps[len(steps)-1].Last
	}
	return n.gaps.contiguous.Seq
}

// Forgot reports whether a number may be one that has been given up.
func (n *Numbers) Forgot(seq uint64) bool {
	_, missing := n.find(seq)
	return !missing && seq <= n.givenUp
}

// find returns where a number belongs among the steps, and whether it is missing.
func (n *Numbers) find(seq uint64) (at int, missing bool) {
	steps := n.gaps.steps
	at, _ = slices.BinarySearchFunc(steps, seq, func(have Step, seq uint64) int { return cmp.Compare(have.Last, seq) })
	return at, seq > n.gaps.contiguous.Seq && (at == len(steps) || steps[at].First > seq)
}

// makeRoom gives up the oldest numbers that are missing in mid-run, since those hardly ever add a byte.
func (n *Numbers) makeRoom() {
	steps := n.gaps.steps
	for i := 2; n.isOverfull() && i < len(steps)/2; i++ {
		if goesOn(steps[i-2], steps[i-1]) && goesOn(steps[i-1], steps[i]) {
			n.givenUp, steps[i].First = max(n.givenUp, steps[i].First-1), steps[i-1].First
			n.gaps.steps = slices.Delete(steps, i-1, i)
			return
		}
	}
}

// Rise is what one announce adds.
type Rise struct {
	Uploaded, Downloaded int64
	Opened               bool // a run
}

// Observe reads an announce. A number that has been seen adds nothing. waitMs is how long a missing one is waited for.
func (n *Numbers) Observe(s Step, nowMs, waitMs int64, policy *model.Policy) Rise {
	n.level4 = !policy.Follows(model.WaitsEnd)
	g, runs := &n.gaps, n.tally().Runs
	i, missing := n.find(s.First)
	switch {
	case !missing:
		return Rise{}
	case i >= 2 && continues(g.steps[i-2], g.steps[i-1]) && continues(g.steps[i-1], s):
		s.First = g.steps[i-1].First
		g.steps[i-1] = s
	default:
		g.steps = slices.Insert(g.steps, i, s)
	}
	g.fold()
	n.makeRoom()
	for n.isOverfull() || len(g.steps) > 0 && g.steps[0].First == g.contiguous.Seq+1 {
		if g.steps[0].First != g.contiguous.Seq+1 {
			n.givenUp = max(n.givenUp, g.steps[0].First-1)
		}
		g.contiguous.read(g.steps[0])
		g.steps = slices.Delete(g.steps, 0, 1)
	}
	if len(g.steps) == 0 {
		n.lapsed, n.highest, n.highestAtMs = 0, 0, 0
	} else if nowMs-n.highestAtMs > waitMs {
		n.lapsed, n.highest, n.highestAtMs = n.highest, n.Last(), nowMs
	}
	return n.count(runs)
}

// Waiting returns what will count if no missing number comes.
func (n *Numbers) Waiting() Rise {
	if len(n.gaps.steps) == 0 || n.lapsed >= n.Last() {
		return Rise{}
	}
	lapsed := *n
	lapsed.lapsed = n.Last()
	return lapsed.count(n.tally().Runs)
}

// Lapse ends the wait for the numbers that were missing before a time. The peer was last heard at heardMs.
func (n *Numbers) Lapse(beforeMs, heardMs int64) Rise {
	runs := n.tally().Runs
	switch {
	case len(n.gaps.steps) == 0:
	case heardMs < beforeMs:
		n.lapsed, n.highest = n.Last(), n.Last()
	case n.highestAtMs < beforeMs:
		n.lapsed, n.highest, n.highestAtMs = n.highest, n.Last(), heardMs
	}
	return n.count(runs)
}

// count takes what has arrived and has not been counted. runs is the tally's from before.
func (n *Numbers) count(runs uint8) Rise {
	g, t := &n.gaps, n.tally()
	rise := Rise{max(0, t.sumUp-g.countedUp), max(0, t.sumDown-g.countedDown), t.Runs != runs}
	g.countedUp, g.countedDown = g.countedUp+rise.Uploaded, g.countedDown+rise.Downloaded
	return rise
}

// tally reads all that has arrived.
func (n *Numbers) tally() Tally {
	t := n.gaps.contiguous
	// While lower counters go on without a start, beforeFall is where the tally stood before them.
	beforeFall, fallen := t, false
	for i, s := range n.gaps.steps {
		lower := Fell(s.Uploaded, s.Downloaded, t.Uploaded, t.Downloaded)
		fallen = fallen && lower && !Fell(s.Uploaded, s.Downloaded, n.gaps.steps[i-1].Uploaded, n.gaps.steps[i-1].Downloaded)
		awaited := s.First != t.Seq+1 && s.First > n.lapsed
		switch {
		case s.Kind&MayStart != 0:
			if fallen && !n.level4 {
				t = beforeFall // the run that s opens holds their bytes
			}
			fallen = false
		case awaited && lower:
			if !fallen {
				beforeFall, fallen = t, true
			}
			t.Seq, t.Stopped = s.First-1, false // the missing one may be an ordinary announce
		}
		t.read(s)
	}
	return t
}
