package v2

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	v1 "github.com/lanternhold/lanternhold/internal/core/frozen/judge/v1"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
)

// Convert takes over from version 1, and moves no credit.
//
// That version's tests could convict honest members, so its convictions become
// suspects' cases and its bets are dropped. So is all that witnesses told it, which it
// could not trace to their hosts. Its backed bytes earn no allowance, since they could be minted.
func (r *Record) Convert(old *v1.Handover, policy *model.Policy) {
	memberBelief := old.MemberBelief
	memberBelief.Witness = evidence.Likelihoods{}
	*r.State = State{
		speed:      speed{provenLogRate: old.ProvenLogRate},
		forgivenMs: old.ForgivenMs,
		backing: backing{
			judged: r.Judged, unbacked: old.Unbacked, excused: old.Excused, advanced: old.Advanced, dismissed: old.Dismissed,
		},
		belief: belief.FromV1(memberBelief),
		gaps:   old.Gaps,
	}
	r.speed.windows[0].startMs = old.LatestWindowMs
	if old.ForgivenMs != 0 {
		r.backing.judged = old.Unbacked // it does not say how much the pardon covered
	}
	latestMs := old.LatestWindowMs
	if sinceMs, holds := r.HeldSinceMs(); holds {
		// What is still held came later, from the window that fell due then.
		latestMs = min(latestMs, sinceMs-policy.DueAfterMs()-2*policy.WindowMs)
	}
	r.noteForfeit(r.unheldBytes(), latestMs)
	if r.Standing == ruling.Convicted {
		r.Standing, r.ConvictedAtMs, r.referral = ruling.Suspect, 0, ruling.ReferralEarlierConviction
	}
}
