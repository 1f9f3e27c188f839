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
// suspect on another ground. Both lists are empty below feature level 4, and while the member's claims are backed.
type evasions struct {
	// unasked has claims of bytes that neither a witness nor a listed leecher had asked for, and those that
	// a member with no sign of any data made while it left a witness unanswered.
	unasked incidents
	// late has excesses that came with the next regular announce, as does a download by someone who read the first claim.
	late incidents
}

// incidents is oldest first.
type incidents struct{ observers }

func (e *evasions) Code(c *codec.Coder) {
	e.unasked.code(c)
	e.late.code(c)
}

func (e *evasions) empty() bool { return len(e.unasked.observers)+len(e.late.observers) == 0 }

// remove drops the incidents that match, and reports whether there were any.
func (e *evasions) remove(matches func(observation) bool) bool {
	unasked, late := e.unasked.remove(matches), e.late.remove(matches)
	return unasked || late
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
		case s.claimsUnasked(t):
			s.evasions.unasked.note(observation{t.Host, window})
		case t.InflatesLate():
			s.evasions.late.note(observation{t.Host, window})
		}
	}
}

// claimsUnasked leaves out what a seeder with peers from another tracker does: it has the data, and claims whole blocks on time.
func (s *State) claimsUnasked(t *evidence.Trial) bool {
	dataless := !s.hosts.served() && !s.SeemsToHaveData()
	switch {
	case t.Unanswered():
		return dataless && t.Claimed > 0
	case t.Kind != model.AuditTrial || t.Disturbed || t.Claimed == 0:
		return false
	case t.End == evidence.TrialDiscarded && dataless:
		return true
	}
	return t.End != evidence.TrialMissing && t.Hasty && t.Later > 0 && !t.Passed()
}

// LateClaims returns in how many closed audits a suspect has lately claimed an excess one announce late, if that is enough for staff.
func (r *Record) LateClaims() int64 {
	if !r.evasions.late.enough() || r.groundInClaims() == noGround {
		return 0
	}
	return int64(len(r.evasions.late.observers))
}

func (in *incidents) note(seen observation) {
	ofHost := func(other observation) bool { return other.host == seen.host }
	list := slices.Clone(in.observers)
	if others := slices.DeleteFunc(slices.Clone(list), ofHost); len(list)-len(others) >= incidentsPerHostMax {
		oldest := slices.IndexFunc(list, ofHost)
		list = slices.Delete(list, oldest, oldest+1)
	}
	in.observers = append(list[max(0, len(list)+1-incidentsMax):], seen)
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
