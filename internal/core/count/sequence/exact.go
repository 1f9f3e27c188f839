package sequence

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// What is counted cannot be taken back. So from feature level 3 nothing is read into missing
// numbers that their arrival could disprove, and a peer's base is its lowest number, whenever that comes.

// ExactStepsMax is StepsMax for Exact steps. Each stretch of missing numbers takes two to six, however much follows it.
const ExactStepsMax = 512

// noBase is the Uploaded of a Tally that has read nothing.
const noBase = -1

// BeginAt returns the Gaps of a peer whose first announce to arrive is not its number 1.
func BeginAt(first Step) *Gaps {
	return &Gaps{contiguous: Tally{Uploaded: noBase}, steps: []Step{first}}
}

func (s Step) exact() bool { return s.Kind&Exact != 0 }

// turnTo sets the marks from which s counts.
func (t *Tally) turnTo(s *Step) {
	wanted := model.Add(s.Left, s.Downloaded)
	started, adjacent := s.Kind.is(model.EventStarted), s.First == t.Seq+1
	downFell := Fell(0, s.Downloaded, 0, t.Downloaded)
	var opens bool
	switch {
	case t.Uploaded == noBase:
		t.Uploaded, t.Downloaded = s.Uploaded, s.Downloaded
	case s.Uploaded < t.Uploaded:
		opens = s.Kind&MayStart != 0 || t.Stopped || !adjacent
	case t.Stopped:
		// A started can come late, with the new run's bytes.
		opens = downFell || started && adjacent && (s.Kind&Resets != 0 && s.Uploaded > t.Uploaded || t.Downloaded > 0 && wanted <= t.Wanted-t.Downloaded/2)
	case downFell && s.Uploaded == 0 && (started || s.Kind&MayStart != 0 && s.Downloaded == 0):
		opens = true
	case downFell && !adjacent && s.Downloaded > 0 && s.Left < t.Left && s.Kind&Wasteful == 0:
		t.Downloaded = 0 // no failed piece explains the fall, but uploaded shows none
	}
	if opens {
		if onDisk := wanted == t.Wanted && !downFell; !onDisk {
			t.Downloaded = 0
		}
		t.Uploaded = 0
		t.Runs++
	}
	t.Left, t.Wanted = s.Left, wanted
}

// afresh reports whether s leaves the marks at zero, whatever came before it.
func (s *Step) afresh() bool {
	return s.exact() && s.Kind&MayStart != 0 && s.Uploaded == 0 && s.Downloaded == 0
}

// fold replaces the runs that have arrived whole by their sum, which no missing number can change.
func (g *Gaps) fold() {
	from := -1
	for i := 0; i < len(g.steps); i++ {
		if i > 0 && g.steps[i].First != g.steps[i-1].Last+1 {
			from = -1
		}
		if !g.steps[i].afresh() {
			continue
		}
		if from >= 0 {
			var runs Tally
			for _, s := range g.steps[from : i+1] {
				runs.read(s)
			}
			t := &g.contiguous
			t.sumUp, t.sumDown, t.Runs = model.Add(t.sumUp, runs.sumUp), model.Add(t.sumDown, runs.sumDown), t.Runs+runs.Runs
			g.steps[i].First = g.steps[from].First
			g.steps, i = slices.Delete(g.steps, from, i), from
		}
		from = i
	}
}

// closePlainGaps makes room by giving up old numbers that are missing in mid-run, where the counters went on.
// Those hardly ever add a byte, unlike one beside a start or a stop.
func (g *Gaps) closePlainGaps() {
	for i := 2; len(g.steps) > ExactStepsMax && i < ExactStepsMax/2; {
		first, middle, last := g.steps[i-2], g.steps[i-1], g.steps[i]
		if !goesOn(first, middle) || !goesOn(middle, last) {
			i++
			continue
		}
		last.First = middle.First
		g.steps = slices.Replace(g.steps, i-1, i+1, last)
	}
}
