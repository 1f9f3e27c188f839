package v2

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// incidentsMin is chosen: three fruitless trials in each of three swarms.
	incidentsMin = 9
	// incidentHostsMin is derived: two lying hosts can send a request and deny it.
	incidentHostsMin = 3
	// incidentsPerHostMax keeps two hosts' incidents from pushing out the others'.
	incidentsPerHostMax = incidentsMin - incidentHostsMin + 1
	incidentsMax        = incidentHostsMin * incidentsPerHostMax
)

// evasions lists a week's audits that speak against the member, and allow no bet. They count only against one that is
// suspect on another ground. The lists are empty below feature level 4, and while the member's claims are backed.
type evasions struct {
	// hasty has claims that kept coming in announces that were not due, which no enemy can bring about.
	hasty incidents
	// dataless has claims by a member with no sign of any data, while a witness got nothing from it.
	dataless incidents
	// late has excesses that came with the next regular announce, as does a download by someone who read the first claim.
	late incidents
}

// incidents is oldest first.
type incidents struct{ observers }

func (e *evasions) lists() [3]*incidents { return [...]*incidents{&e.hasty, &e.dataless, &e.late} }

func (e *evasions) Code(c *codec.Coder) {
	for _, list := range e.lists() {
		list.code(c)
	}
}

func (e *evasions) empty() bool {
	return len(e.hasty.observers)+len(e.dataless.observers)+len(e.late.observers) == 0
}

// remove drops the incidents that match, and reports whether there were any.
func (e *evasions) remove(matches func(observation) bool) (removed bool) {
	for _, list := range e.lists() {
		removed = list.remove(matches) || removed
	}
	return removed
}

// noteEvasions follows hosts.observe.
func (s *State) noteEvasions(f *evidence.Finding, policy *model.Policy) {
	if !policy.Follows(model.SummedTrials) || s.backing.unbacked-s.backing.dismissed < unexplainedBytesMin {
		s.evasions = evasions{}
		return
	}
	window := f.WindowStartMs / max(1, policy.WindowMs)
	s.evasions.remove(func(seen observation) bool { return window-seen.window > observationWindows })
	for i := range f.Trials {
		switch t := &f.Trials[i]; {
		case policy.Revokes(t.Host):
		case claimsHastily(t):
			s.evasions.hasty.note(observation{t.Host, window})
		case claimsUnseen(t) && !s.SeemsToHaveData():
			s.evasions.dataless.note(observation{t.Host, window})
		case t.InflatesLate():
			s.evasions.late.note(observation{t.Host, window})
		}
	}
}

// claimsHastily leaves out a single early rise, as from a second URL beside peers from another tracker.
func claimsHastily(t *evidence.Trial) bool {
	repeated := t.Hasty && t.Later > 0
	return repeated && t.End != evidence.TrialMissing && !t.Passed()
}

func claimsUnseen(t *evidence.Trial) bool {
	alone := t.Kind == model.AuditTrial && t.End == evidence.TrialDiscarded && !t.Disturbed
	return t.Claimed > 0 && (alone || t.Unanswered())
}

// LateClaims returns in how many closed audits a suspect has lately claimed an excess one announce late, if that is enough for staff.
func (r *Record) LateClaims() int64 { return r.forStaff(&r.evasions.late) }

// DatalessClaims is the same for the audits in which a suspect with no sign of any data claimed upload, and sent the witness none.
func (r *Record) DatalessClaims() int64 { return r.forStaff(&r.evasions.dataless) }

func (r *Record) forStaff(in *incidents) int64 {
	if !in.enough() || r.groundInClaims() == noGround {
		return 0
	}
	return int64(len(in.observers))
}

func (in *incidents) note(seen observation) {
	ofHost := func(other observation) bool { return other.host == seen.host }
	list := slices.Clone(in.observers)
	if others := slices.DeleteFunc(slices.Clone(list), ofHost); len(list)-len(others) >= incidentsPerHostMax {
		oldest := slices.IndexFunc(list, ofHost)
		list = slices.Delete(list, oldest, oldest+1)
	}
	list = append(list, seen)
	in.observers = list[max(0, len(list)-incidentsMax):]
}

func (in *incidents) enough() bool {
	if len(in.observers) < incidentsMin {
		return false
	}
	var hosts []model.HostID
	for _, seen := range in.observers {
		if !slices.Contains(hosts, seen.host) {
			hosts = append(hosts, seen.host)
		}
	}
	return len(hosts) >= incidentHostsMin
}
