package conviction

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// communityRisk is the chance that any honest member of the site is ever convicted.
	communityRisk = 0.01
	// betsMax bounds the bets that are kept, and so how early s can be. A steady cheat
	// needs about twenty. Forgetting an earlier start can only lower the e-value.
	betsMax = 256
)

// inverseAlpha is 1/α, where α is one member's share of the community's risk.
func inverseAlpha(policy *model.Policy) float64 {
	return float64(max(1, policy.Members)) / communityRisk
}

type bet struct {
	host    model.HostID // zero if the trial's result never came
	passkey model.PasskeyTag
	slot    uint64 // the one that it fills, or zero
	won     bool
	// sole is set for a win in which the witness dialled the passkey's only endpoint.
	sole bool
	// voided is set once the host is revoked, which removes its wins and keeps its losses.
	voided bool
	// split is set for a win whose claim came in several rises.
	split bool
}

func (b *bet) Code(c *codec.Coder) {
	codec.Uint(c, &b.host)
	codec.Uint(c, &b.passkey)
	codec.Uint(c, &b.slot)
	codec.Flags(c, &b.won, &b.sole, &b.voided, &b.split)
}

// points is the bet's factor on the e-value, as a power of 4.
func (b *bet) points() int {
	switch {
	case !b.won:
		return -1
	case b.voided:
		return 0
	}
	return +1
}

// stake holds the bets, and the status that they have led to.
type stake struct {
	slots
	bets    []bet
	dropped uint64 // how many came before bets[0]
	status  Status
	// stopped is the passkey under which the bar was first reached, and retestFrom is how many
	// bets there had been then. Both are zero while the status is Below.
	stopped    model.PasskeyTag
	retestFrom uint64
	// logValue is the log of the e-value that the status rests on.
	logValue exact.Fixed
}

func (s *stake) codeBets(c *codec.Coder) {
	s.codeSlots(c)
	codec.Slice(c, &s.bets)
	codec.Uint(c, &s.dropped)
	codec.Uint(c, &s.status)
	codec.Uint(c, &s.stopped)
	codec.Uint(c, &s.retestFrom)
	codec.Int(c, &s.logValue)
}

// LogEValue returns the natural log of the member's e-value, the discounts for s and for
// two hosts included. It stays where it was once the bar is reached, and is never negative.
func (s *stake) LogEValue() float64 { return s.logValue.Float() }

func (s *stake) notePasskey(passkey model.PasskeyTag) {
	switch {
	case s.status == AtBar && passkey != s.stopped:
		s.status, s.logValue = Retesting, 0
	case s.status == Retesting && passkey == s.stopped:
		s.status = AtBar // the old passkey is back in use
	}
}

// noteNewEndpoint follows an announce from a new endpoint, which earlier wins did not dial.
func (s *stake) noteNewEndpoint() {
	if s.status != Below {
		return
	}
	s.bets = slices.Clone(s.bets)
	for i := range s.bets {
		s.bets[i].sole = false
	}
}

func (s *stake) add(b bet, policy *model.Policy) {
	if s.status == Proven {
		return
	}
	s.notePasskey(b.passkey)
	s.bets = append(slices.Clip(s.bets), b)
	if len(s.bets) > betsMax {
		s.bets, s.dropped = s.bets[1:], s.dropped+1
	}
	if s.status == AtBar {
		return
	}
	value := s.eValue(policy)
	s.logValue = exact.Fix(exact.Log(max(1, value)))
	switch {
	case value < inverseAlpha(policy):
	case s.status == Retesting || !slices.ContainsFunc(s.bets, func(b bet) bool { return b.won && !b.sole }):
		s.status = Proven
	default:
		s.status, s.stopped, s.retestFrom = AtBar, b.passkey, s.dropped+uint64(len(s.bets))
	}
}

// eValue returns the largest 4^(N-a-b)/(s(s+1)) over the starts s, in the order of the bets'
// numbers or of their slots, whichever gives less.
func (s *stake) eValue(policy *model.Policy) float64 {
	points := func(b *bet) int {
		// A revocation counts at once, though Void may come later.
		if s.status != Below && b.passkey == s.stopped || policy.Revokes(b.host) {
			return min(0, b.points())
		}
		return b.points()
	}
	first := max(s.retestFrom, s.dropped)
	bets := s.bets[first-s.dropped:]
	var run stretch
	best := 0.0
	for i := len(bets) - 1; i >= 0; i-- {
		run.add(bets[i].host, points(&bets[i]))
		best = max(best, run.eValue(first+uint64(i)+1))
	}
	return min(best, s.slots.eValue(bets, points))
}

func (s *stake) void(host model.HostID, policy *model.Policy) bool {
	if !slices.ContainsFunc(s.bets, func(b bet) bool { return b.host == host && b.points() > 0 }) {
		return false
	}
	s.replay(policy, func(b *bet) { b.voided = b.voided || b.host == host })
	return true
}

// replay amends each bet, and makes the status what they would then have led to.
func (s *stake) replay(policy *model.Policy, amend func(*bet)) {
	before := *s
	*s = stake{slots: before.slots, dropped: before.dropped}
	for _, b := range before.bets {
		amend(&b)
		s.add(b, policy)
	}
	if s.status == AtBar && before.status == Retesting && s.stopped == before.stopped {
		s.status, s.logValue = Retesting, 0 // the new passkey has had no bet yet
	}
}
