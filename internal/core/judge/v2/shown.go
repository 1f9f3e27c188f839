package v2

import (
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
)

// IsOnlyBanned reports whether staff's ban is all that makes the member a suspect.
func (r *Record) IsOnlyBanned() bool {
	return r.Standing == ruling.Suspect && r.Referral() == ruling.ReferralBanned && r.groundInClaims() == noGround
}

// HasEstimate reports whether any evidence since the last pardon stands behind Evidence's BackedRatio.
func (r *Record) HasEstimate() bool { return r.belief != belief.Belief{} }
