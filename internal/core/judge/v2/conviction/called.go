package conviction

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Upgrade brings the record to the policy's rules. It never raises the status.
func (r *Record) Upgrade(policy *model.Policy) {
	r.dropCalledBets(policy)
	r.dropExposedBets(policy)
}

// dropCalledBets brings the record to the rules of feature level 3, once the policy has them.
//
// Until then a bet recorded only whether witnesses had dialled the passkey's sole endpoint. Any other win
// may have been a neighbour's doing, and is removed. It still shows that a thief may have had that passkey.
func (r *Record) dropCalledBets(policy *model.Policy) {
	if r.apart || !policy.Follows(model.DialledTrials) {
		return
	}
	r.apart = true
	doubtful := func(b bet) bool { return b.points() > 0 && !b.sole }
	remove := func(b *bet) { b.voided = b.voided || doubtful(*b) }
	if !slices.ContainsFunc(r.bets, doubtful) {
		return
	}
	if r.status == Below {
		r.replay(policy, remove)
		return
	}
	// Once the passkey has been replaced, only the bets since then count.
	retest := r.bets[max(r.retestFrom, r.dropped)-r.dropped:]
	if r.status == Proven && !slices.ContainsFunc(retest, func(b bet) bool { return doubtful(b) && b.passkey != r.stopped }) {
		r.amend(remove)
		return
	}
	replayed := r.stake
	if replayed.replay(policy, remove); replayed.status == Below || r.status == AtBar {
		r.stake = replayed
		return
	}
	r.amend(remove)
	r.status = Retesting
	r.logValue = exact.Fix(exact.Log(max(1, r.eValue(policy))))
}

func (s *stake) amend(change func(*bet)) {
	s.bets = slices.Clone(s.bets)
	for i := range s.bets {
		change(&s.bets[i])
	}
}

// CalledAtBar reports whether the trials whose length a neighbour could learn have
// reached the bar. That is for staff to judge, and stops no credit.
func (r *Record) CalledAtBar() bool { return r.called.status != Below }

// Splits reports whether most of their wins were on claims that came in several rises.
func (r *Record) Splits() bool {
	lead := 0
	for i := range r.called.bets {
		if b := &r.called.bets[i]; b.split {
			lead++
		} else if b.won {
			lead--
		}
	}
	return lead > 0
}

// OnlyCalled reports whether no trial that can convict has left a swarm in which the next is a bet.
func (r *Record) OnlyCalled() bool { return len(r.armed) == 0 }

// CalledSummary describes the bets on those trials.
func (r *Record) CalledSummary(policy *model.Policy) Summary { return r.called.Summary(policy) }

// CalledLogEValue is their LogEValue.
func (r *Record) CalledLogEValue() float64 { return r.called.LogEValue() }

// DismissCalled forgets them.
func (r *Record) DismissCalled() {
	r.splits = false
	if r.called.eventful() {
		r.called.reset()
	}
}
