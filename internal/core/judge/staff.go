package judge

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v1/blame"
)

// Pardon resets standing and evidence, credits doubted bytes, and awards
// compensation for forfeited ones.
func (r *Record) Pardon() Entry {
	entry := Entry{Cause: CausePardon}
	r.restore(&entry, r.Doubted()+r.credit.lost)
	*r = Record{
		Claimed: r.Claimed, Credited: r.Credited, Forfeited: r.Forfeited, Judged: r.Judged, Awarded: r.Awarded,
		GuiltyVerdicts: r.GuiltyVerdicts, pace: r.pace, forgivenMs: r.pace.windowMs,
	}
	return entry
}

// Dismiss closes a case without a finding of fact: the member is no longer
// suspect until new evidence arrives. Held bytes and a conviction stay.
func (r *Record) Dismiss() {
	if r.Standing == Suspect {
		r.Standing, r.credit.dismissed = Good, r.credit.unbacked
	}
}

// Void removes a revoked machine's evidence, and reports whether there was any.
// A conviction that no longer stands is lifted, and the backed bytes that it cost
// are made up for. The rest takes a Pardon. To preview, call it on a copy.
func (r *Record) Void(machine model.MachineID, policy *model.Policy) (Entry, bool) {
	entry := Entry{Cause: CauseVoid}
	heard, won := r.heard&machineBit(machine) != 0, r.bets.void(machine)
	if heard {
		// This evidence is a sum over machines, and cheap to gather again.
		r.habit.Witness, r.heard, r.servedBy = blame.Evidence{}, 0, 0
		r.possession, r.possessionAtMs = evidence.PossessionUnknown, 0
	}
	if won && r.Standing == Convicted && !r.bets.convict(policy) {
		r.Standing, r.ConvictedAtMs = Good, 0
		r.restore(&entry, r.Doubted()+r.credit.lost-max(0, r.credit.unbacked-r.credit.advanced))
	}
	if heard || won {
		r.reviewStanding()
	}
	return entry, heard || won
}
