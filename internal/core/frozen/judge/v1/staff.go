package v1

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/frozen/score/v1/blame"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Pardon resets standing and evidence, credits doubted bytes, and awards
// compensation for forfeited ones.
func (r *Record) Pardon() ruling.Entry {
	entry := ruling.Entry{Cause: ruling.CausePardon}
	r.Restore(&entry, r.Withheld())
	r.Standing, r.ConvictedAtMs = ruling.Good, 0
	*r.State = State{pace: r.pace, forgivenMs: r.pace.windowMs}
	return entry
}

// Dismiss closes a case without a finding of fact: the member is no longer
// suspect until new evidence arrives. Held bytes and a conviction stay.
func (r *Record) Dismiss() {
	if r.Standing == ruling.Suspect {
		r.Standing, r.credit.dismissed = ruling.Good, r.credit.unbacked
	}
}

// Void removes a revoked machine's evidence, and reports whether there was any.
// A conviction that no longer stands is lifted, and the backed bytes that it cost
// are made up for. The rest takes a Pardon. To preview, call it on a copy.
func (r *Record) Void(host model.HostID, policy *model.Policy) (ruling.Entry, bool) {
	entry := ruling.Entry{Cause: ruling.CauseVoid}
	heard, won := r.heard&hostBit(host) != 0, r.bets.void(host)
	if heard {
		// This evidence is a sum over machines, and cheap to gather again.
		r.memberBelief.Witness, r.heard, r.servedBy = blame.Evidence{}, 0, 0
		r.possession, r.possessionAtMs = evidence.PossessionUnknown, 0
	}
	if won && r.Standing == ruling.Convicted && !r.bets.convict(policy) {
		r.Standing, r.ConvictedAtMs = ruling.Good, 0
		r.Restore(&entry, r.Withheld()-max(0, r.credit.unbacked-r.credit.advanced))
	}
	if heard || won {
		r.reviewStanding()
	}
	return entry, heard || won
}
