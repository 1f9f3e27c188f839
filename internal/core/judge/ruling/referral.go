package ruling

// Referral is something about a suspect that only staff can decide. Its text form is its name.
type Referral uint8

// The referrals.
const (
	ReferralNone Referral = iota
	// ReferralEarlierConviction is a conviction under rules that could convict an honest member.
	ReferralEarlierConviction
	// ReferralBanned is a ban on staff's own judgment.
	ReferralBanned
	// ReferralRetesting is evidence at the bar under a passkey that has been replaced.
	ReferralRetesting
	// ReferralNewPasskey is evidence at the bar, under a passkey that may be stolen.
	ReferralNewPasskey
	// ReferralConvictionPending is proof that waits for a verdict that may convict.
	ReferralConvictionPending
	// ReferralNotDialled is evidence at the bar from trials that witnesses did not dial by uTP, whose lengths a neighbour may have learned.
	ReferralNotDialled
	// ReferralSplitClaims is the same from claims that came in several announces, of which an enemy may have read the first.
	ReferralSplitClaims
	// ReferralHastyClaims is a suspect that keeps claiming upload in closed audits, in announces that are not due.
	ReferralHastyClaims
)

func (r Referral) String() string {
	return nameOf(r, "none", "earlier_conviction", "banned_on_judgment", "passkey_replaced", "needs_new_passkey", "conviction_pending", "not_dialled",
		"split_claims", "hasty_claims")
}

// MarshalText implements encoding.TextMarshaler.
func (r Referral) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Referral) UnmarshalText(text []byte) error {
	return parseName(r, ReferralHastyClaims, text)
}

// MorePressing returns the one of two referrals that staff should see first.
func MorePressing(a, b Referral) Referral {
	if a.StopsCredit() && !b.StopsCredit() || a.StopsCredit() == b.StopsCredit() && a > b {
		return a
	}
	return b
}

// BeyondProof reports whether audits speak against the member in a way that cannot convict.
func (r Referral) BeyondProof() bool {
	return r == ReferralNotDialled || r == ReferralSplitClaims || r == ReferralHastyClaims
}

// StopsCredit reports whether the closed audits that can convict have reached the bar.
func (r Referral) StopsCredit() bool {
	return r == ReferralNewPasskey || r == ReferralConvictionPending
}
