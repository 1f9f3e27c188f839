package model

// The rules of level 5 for charges, verdicts and credit.
const (
	// ChargesByStaff charges a hidden download only on staff's fenced order, and counts each of its pieces once.
	ChargesByStaff = Rule(Level5)

	// DoubtfulJoins gives no guilty verdict where a join that passed for a retry may have been a silent stay's.
	DoubtfulJoins = Rule(Level5)

	// NamedReleases applies late backing to the very bytes that it backs, even if the allowance or a pardon has paid them.
	NamedReleases = Rule(Level5)

	// OwnFaults holds nothing against a member that the tracker or its witnesses have caused.
	OwnFaults = Rule(Level5)

	// NewPasskeys lets credit go on as soon as a passkey is replaced, and not at the next trial.
	NewPasskeys = Rule(Level5)

	// PricedAdditions records when a member or a torrent was added with multipliers, so that those can be repriced.
	PricedAdditions = Rule(Level5)
)
