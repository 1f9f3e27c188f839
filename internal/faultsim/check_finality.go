package faultsim

import (
	"errors"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// stampLeadMsMax is how far ahead of true time a stamp may be, whatever one clock says.
const stampLeadMsMax = 2000

// overdueWindowsMax is how many of a torrent's windows a host must leave without reports before it may be refused.
const overdueWindowsMax = 16

// finalityCheck is promise 2. It knows which reports the witnesses owe and when
// each entered the log, and holds every sealed window against that. It also
// checks logged time, since one stamp from the future would pass every deadline.
type finalityCheck struct {
	world     *world
	sessions  []*session
	byCommand map[uint64]*owed
	// incomplete holds the windows that were sealed without a report that they were owed.
	incomplete map[window.ID]bool
	// incompleteClaims holds the claims whose span lacks a report from before their window.
	incompleteClaims map[claimant]bool
	// overdue holds, by their starts, when the windows were sealed that lacked a host's reports.
	overdue  map[debtor]map[int64]int64
	refusals []witnessRefusal
}

type witnessRefusal struct {
	debtor
	atMs int64
	err  error
}

type debtor struct {
	host    model.HostID
	torrent model.InfoHash
}

type claimant struct {
	window window.ID
	member model.MemberID
}

type session struct {
	check   *finalityCheck
	torrent model.InfoHash
	events  []*owed // the join, and then the reports in order
}

type owed struct {
	torrent    model.InfoHash
	report     *model.WitnessReport
	loggedAtMs int64 // zero until it is
}

func newFinalityCheck(w *world) finalityCheck {
	return finalityCheck{
		world: w, byCommand: map[uint64]*owed{}, incomplete: map[window.ID]bool{}, incompleteClaims: map[claimant]bool{},
		overdue: map[debtor]map[int64]int64{},
	}
}

func (c *finalityCheck) newSession(torrent model.InfoHash) *session {
	c.sessions = append(c.sessions, &session{check: c, torrent: torrent})
	return c.sessions[len(c.sessions)-1]
}

func (s *session) expect(command []byte, report *model.WitnessReport) {
	s.events = append(s.events, &owed{torrent: s.torrent, report: report})
	s.check.byCommand[checksum(command)] = s.events[len(s.events)-1]
}

func (c *finalityCheck) noteApplied(m *watched, at fsm.Stamp, command []byte) {
	if at.AtMs < m.last.AtMs || at.AtMs > c.world.unixMs()+stampLeadMsMax {
		c.world.fail(finality, "%v logs time %d after %d, at true time %d", m.group, at.AtMs, m.last.AtMs, c.world.unixMs())
	}
	event := c.byCommand[checksum(command)]
	if event != nil && event.loggedAtMs == 0 && c.world.layout.AfterSplits(m.LastSplit()).TorrentGroup(event.torrent) == m.group {
		event.loggedAtMs = at.AtMs
	}
}

// owesAtLevel1 reports whether the window was surely sealed without one of this session's
// reports on it. At that level a witness that may have been given up owes nothing.
func (s *session) owesAtLevel1(in *evidence.Inputs) bool {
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

func (e *owed) loggedBy(atMs int64) bool { return e.loggedAtMs != 0 && e.loggedAtMs <= atMs }

// owedUntilMs returns the earliest time at which the session can have been closed for good, as of
// a seal. A silence of a deadline's length allows that, and any report from later undoes it.
func (s *session) owedUntilMs(in *evidence.Inputs) int64 {
	var heardAtMs []int64
	var reportedToMs int64
	for _, event := range s.events {
		if !event.loggedBy(in.SealedAtMs) {
			continue
		}
		heardAtMs = append(heardAtMs, event.loggedAtMs)
		if event.report != nil {
			reportedToMs = max(reportedToMs, event.report.ToMs)
		}
	}
	slices.Sort(heardAtMs)
	closedAtMs := heardAtMs[0] + in.Policy.DeadlineAfterMs()
	for _, atMs := range heardAtMs[1:] {
		if atMs < closedAtMs {
			closedAtMs = atMs + in.Policy.DeadlineAfterMs()
		}
	}
	return max(closedAtMs, reportedToMs)
}

// owes reports whether a window was sealed without one of this session's reports on any part of a span.
func (s *session) owes(in *evidence.Inputs, span model.Period) bool {
	if !in.Policy.Follows(model.MissingReports) {
		return s.owesAtLevel1(in)
	}
	join := s.events[0]
	if !join.loggedBy(in.SealedAtMs) {
		return false
	}
	span = model.Period{FromMs: max(span.FromMs, join.loggedAtMs), ToMs: min(span.ToMs, s.owedUntilMs(in))}
	return span.LengthMs() > 0 && slices.ContainsFunc(s.events[1:], func(event *owed) bool {
		return !event.loggedBy(in.SealedAtMs) && event.report.OverlapMs(span) > 0
	})
}

func (c *finalityCheck) lacksReport(in *evidence.Inputs, span model.Period) bool {
	return slices.ContainsFunc(c.sessions, func(s *session) bool { return s.torrent == in.InfoHash && s.owes(in, span) })
}

func (c *finalityCheck) checkWindow(in *evidence.Inputs) {
	w, id := c.world, window.ID{InfoHash: in.InfoHash, StartMs: in.Window.FromMs}
	c.noteOverdue(in)
	lacking := c.lacksReport(in, in.Window)
	if lacking {
		w.counts["windows_without_reports"]++
		c.incomplete[id] = true
	}
	for i := range in.Claims {
		if claim := &in.Claims[i]; !c.incomplete[id] && claim.Uploaded > 0 && c.lacksReport(in, claim.Period) {
			w.counts["claims_without_earlier_reports"]++
			lacking, c.incompleteClaims[claimant{id, claim.Member}] = true, true
		}
	}
	earliestMs := in.Window.ToMs + in.Policy.DueAfterMs()
	if lacking {
		earliestMs += in.Policy.DeadlineAfterMs()
	}
	if in.SealedAtMs < earliestMs {
		w.fail(finality, "window %v was sealed %d ms early (a report is owed: %t)", id, earliestMs-in.SealedAtMs, lacking)
	}
}

func (c *finalityCheck) noteOverdue(in *evidence.Inputs) {
	for _, missing := range in.Missing {
		if missing.OverlapMs(in.Window) == 0 {
			continue
		}
		who := debtor{missing.Host, in.InfoHash}
		if c.overdue[who] == nil {
			c.overdue[who] = map[int64]int64{}
		}
		c.overdue[who][in.Window.FromMs] = in.SealedAtMs
	}
}

// noteRefusal reports whether err refuses an event's host, which checkRefusals then holds to account.
func (c *finalityCheck) noteRefusal(event *model.WitnessEvent, err error) bool {
	if refusal, refused := errors.AsType[*fsm.Refusal](err); !refused || refusal.Kind != fsm.Conflict {
		return false
	}
	c.refusals = append(c.refusals, witnessRefusal{debtor{event.Host, event.InfoHash}, c.world.unixMs(), err})
	return true
}

// checkRefusals requires, once every window is checked, that each refused host had earned that.
func (c *finalityCheck) checkRefusals() {
	for _, refusal := range c.refusals {
		windows := 0
		for _, sealedAtMs := range c.overdue[refusal.debtor] {
			if sealedAtMs <= refusal.atMs+stampLeadMsMax {
				windows++
			}
		}
		if windows < overdueWindowsMax {
			c.world.fail(progress, "host %d owed only %d windows at time %d: %v", refusal.host, windows, refusal.atMs, refusal.err)
		}
	}
}

func (c *finalityCheck) checkVerdict(member model.MemberID, verdict *judge.Verdict) {
	id := window.ID{InfoHash: verdict.InfoHash, StartMs: verdict.WindowStartMs}
	if (c.incomplete[id] || c.incompleteClaims[claimant{id, member}]) && verdict.Kind != judge.InsufficientEvidence {
		c.world.fail(finality, "member %d is %v in window %v, which lacks a report", member, verdict.Kind, id)
	}
}
