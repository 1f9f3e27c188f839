// Package judge is the second stage of scoring: pure functions from a member's
// previous record and one finding to a verdict, a credit entry and the next record.
//
// It makes two decisions with different burdens of proof. Credit is an estimate, and
// conviction is a test. Neither feeds the other, except that a conviction stops credit.
//
// This package only selects the version of those rules. A record is judged by version 1
// until its first step under a policy of feature level 2, which converts it. Every step
// records its policy, so replay takes the same way.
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
