package window

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// overdueWindowsMax is how many of a torrent's windows one witness host may leave
	// without reports. No verdict of such a window can be guilty, so without a limit a
	// host could shield a cheat for good. Derived: a crash costs about four windows.
	overdueWindowsMax = 16
	// hostOverdueWindowsMax ends the host's sound sessions too. Otherwise each that it had
	// opened beforehand could leave gaps in turn. Chosen: four sessions' worth.
	hostOverdueWindowsMax = 4 * overdueWindowsMax
	// arrearsIntervals is how long a host must owe nothing to be forgiven: by default, a day.
	arrearsIntervals = 48
)

// arrears counts the windows that were sealed without a witness host's reports.
type arrears struct {
	host    model.HostID
	windows int64
	lastMs  int64 // the end of the latest
}

func (a *arrears) Code(c *codec.Coder) {
	codec.Uint(c, &a.host)
	codec.Int(c, &a.windows)
	codec.Int(c, &a.lastMs)
}

// ArrearsMs is how long a host's missing reports are held against it.
func ArrearsMs(policy *model.Policy) int64 {
	return arrearsIntervals * max(policy.IntervalMs, policy.WindowMs)
}

func (cov *coverage) noteArrears(in *evidence.Inputs) {
	cov.arrears = slices.DeleteFunc(cov.arrears, func(a arrears) bool { return a.lastMs < in.Window.ToMs-ArrearsMs(&in.Policy) })
	overdue := map[uint64]bool{}
	for _, m := range in.Missing {
		if m.OverlapMs(in.Window) == 0 {
			continue // an earlier window has counted it
		}
		if cov.isOnlyInDoubt(m.Session, in) {
			continue
		}
		overdue[m.Session] = true
		i := slices.IndexFunc(cov.arrears, func(a arrears) bool { return a.host == m.Host })
		if i < 0 {
			i, cov.arrears = len(cov.arrears), append(cov.arrears, arrears{host: m.Host})
		}
		if a := &cov.arrears[i]; a.lastMs < in.Window.ToMs {
			a.windows, a.lastMs = a.windows+1, in.Window.ToMs
		}
	}
	if len(overdue) == 0 || !in.Policy.Follows(model.NumberedReports) {
		return
	}
	for _, s := range cov.sessions {
		if overdue[s.id] {
			s.overdueWindows++
		}
		s.barred = !s.final && cov.closedByArrears(s, in.SealedAtMs, &in.Policy)
	}
}

// isOnlyInDoubt reports whether a session's gap reaches into a window only because its start is unknown.
func (cov *coverage) isOnlyInDoubt(session uint64, in *evidence.Inputs) bool {
	i, found := cov.findSession(session)
	return found && in.Policy.Follows(model.GapsByLoggedTime) && !cov.sessions[i].likelyOwes(in.Window, &in.Policy)
}

// closedByArrears reports whether a session owes too much to go on. From feature level 3 that
// takes as many overdue windows of its own as put a host in arrears, or many more of its host's.
func (cov *coverage) closedByArrears(s *session, nowMs int64, policy *model.Policy) bool {
	windows := cov.overdueWindows(s.host, nowMs, policy)
	owesItself := s.overdueWindows >= overdueWindowsMax || !policy.Follows(model.NumberedReports)
	overdue := windows >= overdueWindowsMax && owesItself
	return s.barred || windows >= hostOverdueWindowsMax || overdue
}

// isCutOff reports whether a session is closed and no report may reopen it.
func (cov *coverage) isCutOff(s *session, nowMs int64, policy *model.Policy) bool {
	return !s.final && s.closedAtMs != 0 && cov.closedByArrears(s, nowMs, policy)
}

// InArrears reports whether a witness host keeps owing this torrent reports.
// It must then be refused new sessions.
func (cov *coverage) InArrears(host model.HostID, nowMs int64, policy *model.Policy) bool {
	return cov.overdueWindows(host, nowMs, policy) >= overdueWindowsMax
}

// overdueWindows returns how many windows are held against a host.
func (cov *coverage) overdueWindows(host model.HostID, nowMs int64, policy *model.Policy) int64 {
	for _, a := range cov.arrears {
		if a.host == host && a.lastMs >= nowMs-ArrearsMs(policy) {
			return a.windows
		}
	}
	return 0
}
