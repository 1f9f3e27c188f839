package ledger

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A pinned window outlives retention, so that what a conviction rests on can be replayed.
//
// Each member has at most one span of history that waits for Tend. Up to Account.pinned all its windows
// are pinned, and beyond that only those of its trials. Anyone who downloads from a member unannounced can win
// it a bet, so short of a conviction nothing is pinned whose number the cluster does not choose.

// wantPins asks that every window of the member's history so far be kept, since its conviction forfeits what they held.
func (s *Shard) wantPins(account *Account) {
	s.widenPins(account.Member, span{account.pinned, account.Last})
	account.pinned = account.Last
}

// wantTrialPins follows a step with trials. From the first won bet on, each trial that adds to the evidence
// has the windows of all trials so far kept, back to the first that a bet can rest on.
func (s *Shard) wantTrialPins(account *Account, before *judge.Record, step *Step) {
	row, marks := s.passkeyUse.row(account.Member), account.Conviction().Marks()
	usable := slices.ContainsFunc(step.Finding.Trials, func(t evidence.Trial) bool { _, usable := t.Multiple(); return usable })
	added := usable || marks != before.Conviction().Marks()
	switch {
	case marks.Empty:
		row.trialsPinned = account.Last
	case marks.Won && added:
		s.widenPins(account.Member, span{max(row.trialsPinned, account.pinned), account.Last})
		row.trialsPinned = account.Last
	}
}

func (s *Shard) widenPins(member model.MemberID, wanted span) {
	if pending, waiting := s.unpinned[member]; waiting {
		if wanted.after < pending.through {
			s.rounds++ // the round under way may have passed over windows that are now wanted, so it must not count
		}
		wanted.after = min(wanted.after, pending.after)
	}
	s.unpinned[member] = wanted
}

// triesMember reports whether the step has a closed audit that may have sent its request.
func (s *Step) triesMember() bool {
	return slices.ContainsFunc(s.Finding.Trials, func(t evidence.Trial) bool {
		return t.Kind == model.AuditTrial && t.End != evidence.TrialDiscarded
	})
}
