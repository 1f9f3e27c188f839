package model

const (
	// BoundedWalks limits, by their size, the accounts that one announce or one tick decodes.
	BoundedWalks = Rule(Level7)
	// StepQuotas bounds what all of a member's accounts keep behind missing numbers.
	StepQuotas = Rule(Level7)
	// ClaimQuotas merges the claims of a member that has made too many in one window.
	ClaimQuotas = Rule(Level7)
	// ReportQuotas bounds what each witness machine's reports keep in a shard until they are sealed.
	ReportQuotas = Rule(Level7)
)
