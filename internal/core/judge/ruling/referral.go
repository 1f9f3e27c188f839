package ruling

// Referral is something about a suspect that only staff can decide. Its text form is its name.
type Referral uint8

// The referrals.
const (
	ReferralNone Referral = iota
	// ReferralEarlierConviction is a conviction by version 1.
	ReferralEarlierConviction
	// ReferralBanned is a ban on staff's own judgment.
	ReferralBanned
	// ReferralRetesting is evidence at the bar under a passkey that has been replaced.
	ReferralRetesting
	// ReferralNewPasskey is evidence at the bar, under a passkey that may be stolen.
	ReferralNewPasskey
	// ReferralConvictionPending is proof that waits for a verdict that may convict.
	ReferralConvictionPending
)

func (r Referral) String() string {
	return nameOf(r, "none", "earlier_conviction", "banned_on_judgment", "passkey_replaced", "needs_new_passkey", "conviction_pending")
}

// MarshalText implements encoding.TextMarshaler.
func (r Referral) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Referral) UnmarshalText(text []byte) error {
	return parseName(r, ReferralConvictionPending, text)
}

// StopsCredit reports whether the closed audits have reached the bar.
func (r Referral) StopsCredit() bool {
	return r == ReferralNewPasskey || r == ReferralConvictionPending
}
