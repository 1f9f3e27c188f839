// Package storm judges a crowd of newcomers who had fixed neighbours. Nobody in it need
// have a record, so each claim is compared with the claims of members who were placed alike.
//
//  1. State.Enter turns the storm's record into predictors of each member's upload, none of
//     which grows when a member multiplies its own claims, and into a bound on that upload.
//  2. State.Observe adds what probes and closed audits showed.
//  3. Solve fits a Huber regression of the log claims on the predictors, in turn with a
//     posterior over the factor by which each claim is inflated (expectation maximization).
//     It also says what would be believed without the word of any one witness host.
//  4. Pay pays a layer of a claim when it is much likelier to be an honest member's than false.
//
// The regression assumes that most of the crowd is honest. It decides credit and suspicion,
// and never a conviction. Every result has the same bits on every CPU: see package exact.
package storm

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
)

// State is what an accounting period remembers of its storm.
type State struct {
	// Recorded is set once Enter has had the record.
	Recorded bool
	// Audited is set from level 3 once witnesses could have asked its members for pieces.
	Audited bool
	// Toured is as in the record.
	Toured  bool
	Members []Member // in order of member
}

// Code implements codec.Value.
func (s *State) Code(c *codec.Coder) {
	codec.Flags(c, &s.Recorded, &s.Audited, &s.Toured)
	codec.Slice(c, &s.Members)
}

// Member is all that is known of one member's upload, apart from its claim.
type Member struct {
	bymember.Key
	Predictors
	Audits
}

// Code implements codec.Value.
func (m *Member) Code(c *codec.Coder) {
	m.Member.Code(c)
	for _, value := range [...]*exact.Fixed{&m.Headroom, &m.Share, &m.Peak, &m.Burst, &m.Follow, &m.Rate, &m.Least} {
		codec.Int(c, value)
	}
	probed, tried, reprobed := m.ProbeHost != 0, m.TrialHost != 0, m.SpareHost != 0
	codec.Flags(c, &m.Source, &m.First, &m.Downloaded, &m.Fast, &probed, &tried, &reprobed, &m.SpareFast)
	if reprobed {
		codec.Uint(c, &m.SpareHost)
		codec.Int(c, &m.SpareReading)
	}
	if probed {
		codec.Uint(c, &m.ProbeHost)
		codec.Int(c, &m.Reading)
	}
	if tried {
		codec.Uint(c, &m.TrialHost)
		codec.Int(c, &m.Factor)
		codec.Uint(c, &m.Steady)
		codec.Uint(c, &m.SecondHost)
	}
}

// Audits is what witnesses found. Its zero value says that none reached the member.
type Audits struct {
	// Reading is the log of the copies a second that a probe by ProbeHost got.
	ProbeHost model.HostID
	Reading   exact.Fixed
	// Fast is set if the probe was over so soon that the line may be much faster.
	Fast bool
	// SpareHost is, from level 3, another host that probed later. Its reading stands in where the first
	// is left out, and never otherwise, or a lying host would get a second chance to vouch for a cheat.
	SpareHost    model.HostID
	SpareReading exact.Fixed
	SpareFast    bool
	// TrialHost ran the latest closed audit that told anything. Factor is the log of the multiple
	// that the last Steady of them showed, and both are zero if the member passed.
	TrialHost model.HostID
	Factor    exact.Fixed
	Steady    uint8
	// SecondHost is another host that showed the same multiple. Steady passes 1 only with one.
	SecondHost model.HostID
}

// auditKinds is a set of kinds of audit.
type auditKinds uint8

const (
	probeAudits auditKinds = 1 << iota
	closedAudits
)

// without returns what is left if one host's audits of some kinds are left out.
func (a Audits) without(host model.HostID, kinds auditKinds) Audits {
	if kinds&probeAudits != 0 && (host == a.ProbeHost || host == a.SpareHost) {
		if host == a.ProbeHost {
			a.ProbeHost, a.Reading, a.Fast = a.SpareHost, a.SpareReading, a.SpareFast
		}
		a.SpareHost, a.SpareReading, a.SpareFast = 0, 0, false
	}
	if kinds&closedAudits != 0 && host != 0 && (host == a.TrialHost || host == a.SecondHost) {
		if host == a.TrialHost {
			a.TrialHost = a.SecondHost
		}
		a.SecondHost, a.Steady = 0, min(a.Steady, 1)
		if a.TrialHost == 0 {
			a.Factor, a.Steady = 0, 0
		}
	}
	return a
}

// Observe adds a window's probes and closed audits, and forgets those of revoked hosts.
func (s *State) Observe(trials []evidence.Trial, size int64, policy *model.Policy) {
	if !s.Recorded {
		var members []model.MemberID
		for i := range trials {
			members = append(members, trials[i].Member)
		}
		s.Members = bymember.Insert(s.Members, members)
	}
	for i := range trials {
		if m := bymember.Find(s.Members, trials[i].Member); m != nil {
			m.observe(&trials[i], size, policy.Follows(model.StormTours))
		}
	}
	for i := 0; i < len(s.Members) && len(policy.RevokedHosts) > 0; i++ {
		a := &s.Members[i].Audits
		for _, host := range a.hosts() {
			if policy.Revokes(host) {
				*a = a.without(host, probeAudits|closedAudits)
			}
		}
	}
}

func (a *Audits) hosts() [4]model.HostID {
	return [...]model.HostID{a.ProbeHost, a.SpareHost, a.TrialHost, a.SecondHost}
}

func (a *Audits) observe(t *evidence.Trial, size int64, level3 bool) {
	const (
		// startMs is measured: what a connection takes to reach its rate.
		startMs = 300
		// steadyWithin is derived: the public ratio tools vary their multiple by less than this factor's log.
		steadyWithin = exact.One / 2
		steadyMax    = 3
	)
	excess, usable := t.Multiple()
	switch {
	case t.Kind == model.AuditProbe && t.Received > 0 && t.Failed == 0:
		rate := float64(t.Received) * 1000 / (float64(max(0, t.UnchokedMs)) + startMs)
		reading, fast := exact.Fix(exact.Log(rate/float64(size))), t.UnchokedMs < 4*startMs
		if level3 && a.ProbeHost != 0 && t.Host != a.ProbeHost {
			a.SpareHost, a.SpareReading, a.SpareFast = t.Host, reading, fast
		} else {
			a.ProbeHost, a.Reading, a.Fast = t.Host, reading, fast
		}
	case usable && !t.Disturbed && !t.Spoiled:
		factor := exact.Fix(exact.Log(1 + excess))
		same := a.Steady > 0 && max(factor-a.Factor, a.Factor-factor) <= steadyWithin
		switch {
		case same && t.Host != a.TrialHost:
			a.TrialHost, a.SecondHost, a.Factor, a.Steady = t.Host, a.TrialHost, factor, min(a.Steady+1, steadyMax)
		case !same && a.Steady < 2:
			a.TrialHost, a.Factor, a.Steady = t.Host, factor, 1
		}
	case t.Passed() && a.Steady < 2:
		// One host's excess may be a stray peer's, or a lie. A steady one stands, since a cheat can switch its tool off.
		a.TrialHost, a.Factor, a.Steady = t.Host, 0, 0
	}
}
