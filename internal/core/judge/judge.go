package judge

import (
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
)

// What all versions share.
type (
	// Standing is where a member stands.
	Standing = ruling.Standing
	// Kind is a verdict's conclusion.
	Kind = ruling.Kind
	// Verdict is the final word on one member's claims in one torrent's window.
	Verdict = ruling.Verdict
	// Residuals are the three checks' results.
	Residuals = ruling.Residuals
	// Outcome is what one step does to a member.
	Outcome = ruling.Outcome
	// Entry is one step of a member's credit history.
	Entry = ruling.Entry
	// Evidence sums up the case against a member.
	Evidence = ruling.Evidence
	// Referral is something about a suspect that only staff can decide.
	Referral = ruling.Referral
	// Tallies compares each witness host's reports with the others'.
	Tallies = ruling.Tallies
)

// The standings, the conclusions, and the cause of the entry that goes with a verdict.
const (
	Good      = ruling.Good
	Suspect   = ruling.Suspect
	Convicted = ruling.Convicted

	InsufficientEvidence = ruling.InsufficientEvidence
	Plausible            = ruling.Plausible
	Verified             = ruling.Verified
	Guilty               = ruling.Guilty

	CauseVerdict = ruling.CauseVerdict
)
