package conviction

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// enterOwners takes the next trial under the rule OwnersEvidence. No bet says whose it is, so
// the bar is AtBar until Attribute says more.
func (r *Record) enterOwners(t *turn, owned bool, policy *model.Policy) {
	t.passkeyUse.Sole = false
	r.enterBoth(t, t.Dialled && t.Concealed, policy)
	if owned {
		r.Attribute(true, policy)
	}
}

// enterBoth gives a finished trial to the book of its kind, and to the other as a discarded one.
// The kind is settled before the request is sent, so whoever steers it knows no more than one who has
// a trial discarded. A missing trial may be of either kind, and is a lost bet in both.
func (r *Record) enterBoth(t *turn, convicts bool, policy *model.Policy) {
	secret, exposed := *t, *t
	exposed.Passkey = 0 // a new passkey gives the member no new neighbours
	secret.Later = 0
	_, usable := t.Multiple()
	r.splits = r.splits || usable && t.Later > 0
	switch {
	case t.End != evidence.TrialFinished:
	case convicts && r.splits && (t.Later > 0 || r.called.findArmed(t.swarm) >= 0):
		// The whole claim is a bet too. Whether it is must not depend on this trial, or only wins might be.
	case convicts:
		exposed.End = evidence.TrialDiscarded
	default:
		secret.End = evidence.TrialDiscarded
	}
	r.enter(&secret, policy)
	if _, usable := exposed.Multiple(); usable || r.called.eventful() {
		r.called.enter(&exposed, policy)
	}
}

// Attribute says whether the bets are known to be the owner's, as in PasskeyUse.Owned. That turns the bar into proof,
// and the reverse turns it back. A retest, once it has begun, rests on neither.
func (r *Record) Attribute(owned bool, policy *model.Policy) {
	retested := r.retestFrom > 0
	switch {
	case owned && r.status == AtBar:
		r.status, r.stopped, r.retestFrom = Proven, 0, 0
		if r.logValue == 0 { // a retest began, and the old passkey came back
			r.logValue = exact.Fix(exact.Log(inverseAlpha(policy)))
		}
	case !owned && r.status == Proven && !retested:
		r.status, r.stopped, r.retestFrom = AtBar, r.bets[len(r.bets)-1].passkey, r.dropped+uint64(len(r.bets))
	default:
		return
	}
	// A revocation replays the bets, and must come to the same.
	r.amend(func(b *bet) { b.sole = b.won && owned })
}

// dropExposedBets brings the record to the rule OwnersEvidence, once the policy has it.
//
// No earlier bet recorded whether its socket showed the length, so none may convict. They go on as the count that
// refers the member, if they say more than that count does. Those of a retest are dropped, since staff have had that case.
func (r *Record) dropExposedBets(policy *model.Policy) {
	if r.concealed || !policy.Follows(model.OwnersEvidence) {
		return
	}
	r.concealed = true
	if !r.eventful() {
		return
	}
	stronger := r.status != Below || r.logValue > r.called.logValue
	if stronger && r.status != Retesting && !r.CalledAtBar() {
		r.called = r.book
		r.called.amend(func(b *bet) { b.passkey = 0 })
		r.called.status, r.called.stopped = min(r.status, AtBar), 0
	}
	r.reset()
}

// Marks says how far the evidence has come. Two that differ show that a trial has added to it.
type Marks struct {
	// Won is set while either book holds a won bet.
	Won bool
	// Empty is set while no later bet can rest on any trial so far.
	Empty bool
	// Bets counts those of both books, for life.
	Bets uint64
}

// Marks returns how far the evidence has come.
func (r *Record) Marks() Marks {
	marks := Marks{Empty: len(r.waiting) == 0}
	for _, b := range [...]*book{&r.book, &r.called} {
		marks.Empty = marks.Empty && len(b.multiples)+len(b.bets) == 0
		marks.Bets += b.dropped + uint64(len(b.bets))
		for i := range b.bets {
			marks.Won = marks.Won || b.bets[i].won
		}
	}
	return marks
}
