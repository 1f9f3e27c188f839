package v2

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// All of these were fitted to simulated communities.
const (
	// unexplainedBytesMin is too little to suspect anyone for.
	unexplainedBytesMin = 256 << 10
	// One swarm's gap has many innocent causes, so it counts only against a member that
	// has little else. Gaps in several swarms count sooner.
	likelyFalse                = 0.25
	severalSwarms              = 2
	muchUnbacked, mostUnbacked = 0.35, 0.8
	// However long the record, a few typical claims that are almost surely false count too.
	surelyFalse, largeClaims = 1e-3, 3
	// So does any doubt, once that belief rests on the gaps of this many swarms.
	manySwarms = 3
	// Whatever is believed, so does having nearly everything held for window after window.
	nearlyAllPercent                    = 90
	newcomerWindows, establishedWindows = 8, 24
	// Fewer will do for a newcomer whom two witness machines have asked for a piece in vain.
	shunningWindows = 5
	// A member has a record when more than one of its bytes in recordOneIn is backed, not
	// counting those with an innocent gap behind them.
	recordOneIn = 10
	// Gaps do not count against such a member if this much of them awaits proof of possession.
	mostlyUnprovedPercent = 75
)

// streakBytesMin is derived: twice the largest request of a closed audit.
const streakBytesMin = 32 << 10

// ground is why a member is suspect.
type ground uint8

const (
	noGround ground = iota
	groundReferral
	groundAudits
	groundSpeed
	groundGaps
	groundStreak
)

// reviewStanding makes a member suspect while there is a ground for it, and no longer.
func (r *Record) reviewStanding() {
	if r.Standing == ruling.Convicted {
		return
	}
	r.Standing = ruling.Good
	if r.ground() != noGround {
		r.Standing = ruling.Suspect
	}
}

// ground returns the weightiest ground for suspicion.
//
// Audits alone give one only through package conviction, whose error is bounded for
// every honest member. The others all need claims that nothing backs.
func (r *Record) ground() ground {
	if r.Referral() != ruling.ReferralNone {
		return groundReferral
	}
	return r.groundInClaims()
}

func (r *Record) groundInClaims() ground {
	b := &r.backing
	unexplained := b.unbacked - max(b.innocent(), b.dismissed)
	// Downloaders that refuse strangers fail possession audits, and their uploaders then have gaps.
	onlyUnproved := r.hasRecord() && b.unproved > model.Scale(b.unbacked, mostlyUnprovedPercent, 100)
	switch {
	case b.unbacked-b.dismissed < unexplainedBytesMin:
		return noGround
	case unexplained >= unexplainedBytesMin && r.showsSteadyMultiple():
		return groundAudits
	case unexplained >= unexplainedBytesMin && b.overSpeed > b.dismissed:
		return groundSpeed
	case unexplained >= unexplainedBytesMin && !onlyUnproved && r.gapsFollow(float64(unexplained)):
		return groundGaps
	case r.streak.lasts(r.hasRecord() || r.hosts.served(), r.hosts.shunsWitnesses()):
		return groundStreak
	}
	return noGround
}

// gapsFollow reports whether the belief blames the member for enough of its claims.
func (r *Record) gapsFollow(unexplained float64) bool {
	honest, share := r.standingBelief().Honest(), unexplained/float64(max(1, r.backing.judged-r.backing.dismissed))
	recurring := honest < likelyFalse && share >= muchUnbacked || honest < surelyFalse && unexplained >= largeClaims*r.belief.TypicalClaim()
	persistent := honest < surelyFalse && r.gaps.Swarms() >= manySwarms
	return persistent || recurring && r.gaps.Swarms() >= severalSwarms || honest < likelyFalse && share >= mostUnbacked
}

func (r *Record) hasRecord() bool {
	backed := r.backing.judged - r.backing.unbacked
	return backed >= unexplainedBytesMin && backed > (r.backing.judged-r.backing.innocent())/recordOneIn
}

// streak is the member's latest claims, for as long as most of them have stayed unbacked.
// A member on one torrent gives the belief only one swarm's message, however long it fakes.
type streak struct {
	claimed, unbacked int64
	// innocent is the part of unbacked with a known innocent cause.
	innocent int64
	// windows counts those with a claim that was mostly unbacked, of which the last started
	// at latestMs. What audits draw from a member is backed or tiny, and so adds none.
	windows, latestMs int64
}

func (s *streak) Code(c *codec.Coder) {
	codec.Int(c, &s.windows)
	if s.windows == 0 {
		return
	}
	codec.Int(c, &s.latestMs)
	codec.Int(c, &s.claimed)
	codec.Near(c, &s.unbacked, s.claimed)
	codec.Int(c, &s.innocent)
}

func (s *streak) add(windowStartMs int64, g *grant, innocentChange int64) {
	if g.claimed-g.backed > max(g.claimed/2, streakBytesMin) && (s.windows == 0 || windowStartMs > s.latestMs) {
		s.windows, s.latestMs = s.windows+1, windowStartMs
	}
	s.claimed, s.unbacked, s.innocent = s.claimed+g.claimed, s.unbacked+g.claimed-g.backed, shifted(s.innocent, innocentChange)
	s.release(g.released)
}

// release notes that some of the member's earlier claims are now backed.
func (s *streak) release(bytes int64) {
	s.unbacked = max(0, s.unbacked-bytes)
	s.innocent = min(s.innocent, s.unbacked)
	if s.unbacked <= s.claimed/2 || s.windows == 0 {
		*s = streak{}
	}
}

// lasts reports whether nearly all has been held for long. A leecher's silence never counts
// against an established member. It does against others, since a faker can arrange for it.
func (s *streak) lasts(established, shunsWitnesses bool) bool {
	unexplained, windowsMin := s.unbacked, int64(newcomerWindows)
	if established {
		unexplained, windowsMin = s.unbacked-s.innocent, establishedWindows
	} else if shunsWitnesses {
		windowsMin = shunningWindows
	}
	return s.windows >= windowsMin && unexplained >= max(unexplainedBytesMin, model.Scale(s.claimed, nearlyAllPercent, 100))
}
