package faultsim

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/machine"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// stampLeadMsMax is how far ahead of true time a stamp may be, whatever one clock says.
const stampLeadMsMax = 2000

// finalityCheck is promise 2. It knows which reports the witnesses owe and when
// each entered the log, and holds every sealed window against that. It also
// checks logged time, since one stamp from the future would pass every deadline.
type finalityCheck struct {
	world     *world
	stays     []*stay
	byCommand map[uint64]*owed
	// incomplete holds the windows that were sealed without a report that they were owed.
	incomplete map[window.ID]bool
}

type stay struct {
	check   *finalityCheck
	torrent model.InfoHash
	events  []*owed // the join, and then the reports in order
}

type owed struct {
	report     *model.WitnessReport
	loggedAtMs int64 // zero until it is
}

func newFinalityCheck(w *world) finalityCheck {
	return finalityCheck{world: w, byCommand: map[uint64]*owed{}, incomplete: map[window.ID]bool{}}
}

func (c *finalityCheck) newStay(torrent model.InfoHash) *stay {
	c.stays = append(c.stays, &stay{check: c, torrent: torrent})
	return c.stays[len(c.stays)-1]
}

func (s *stay) expect(command []byte, report *model.WitnessReport) {
	s.events = append(s.events, &owed{report: report})
	s.check.byCommand[checksum(command)] = s.events[len(s.events)-1]
}

func (c *finalityCheck) noteApplied(m *watched, at machine.Stamp, command []byte) {
	if at.AtMs < m.last.AtMs || at.AtMs > c.world.unixMs()+stampLeadMsMax {
		c.world.fail(finality, "%v logs time %d after %d, at true time %d", m.group, at.AtMs, m.last.AtMs, c.world.unixMs())
	}
	if event := c.byCommand[checksum(command)]; event != nil && event.loggedAtMs == 0 {
		event.loggedAtMs = at.AtMs
	}
}

// owes reports whether the window was surely sealed without one of this stay's
// reports on it. A witness that may have been given up for silent owes nothing.
func (s *stay) owes(in *evidence.Inputs) bool {
	heardAtMs := s.events[0].loggedAtMs
	for i, event := range s.events[1:] {
		report, missing := event.report, event.loggedAtMs == 0 || event.loggedAtMs > in.SealedAtMs
		switch {
		case missing && i > 0 && report.OverlapMs(in.Window) > 0:
			return in.Window.ToMs < heardAtMs+in.Policy.DeadlineAfterMs()
		case missing || event.loggedAtMs >= heardAtMs+in.Policy.DeadlineAfterMs():
			return false
		}
		heardAtMs = max(heardAtMs, event.loggedAtMs)
	}
	return false
}

func (c *finalityCheck) checkWindow(in *evidence.Inputs) {
	w, id := c.world, window.ID{InfoHash: in.InfoHash, StartMs: in.Window.FromMs}
	earliestMs := in.Window.ToMs + in.Policy.DueAfterMs()
	if slices.ContainsFunc(c.stays, func(s *stay) bool { return s.torrent == in.InfoHash && s.owes(in) }) {
		w.counts["windows_without_reports"]++
		c.incomplete[id] = true
		earliestMs += in.Policy.DeadlineAfterMs()
	}
	if in.SealedAtMs < earliestMs {
		w.fail(finality, "window %v was sealed %d ms early (a report is owed: %t)", id, earliestMs-in.SealedAtMs, c.incomplete[id])
	}
}

func (c *finalityCheck) checkVerdict(member model.MemberID, verdict *judge.Verdict) {
	id := window.ID{InfoHash: verdict.InfoHash, StartMs: verdict.WindowStartMs}
	if c.incomplete[id] && verdict.Kind != judge.InsufficientEvidence {
		c.world.fail(finality, "member %d is %v in window %v, which lacks a report", member, verdict.Kind, id)
	}
}
