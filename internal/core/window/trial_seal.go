package window

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// missingReport gives the largest request for the take, since the trial may still be running.
func (t *trial) missingReport(untilMs int64) evidence.MissingReport {
	return evidence.MissingReport{
		Period: model.Period{FromMs: t.openedAtMs, ToMs: untilMs}, Host: t.Host, Member: t.Member, TakeBytes: model.TrialBytesMax,
	}
}

// lacksTrialWithin is a quick part of missingTrialReports. Every report asks, and a storm has thousands of trials.
func (ca *closedAudits) lacksTrialWithin(window model.Period, policy *model.Policy) bool {
	return slices.ContainsFunc(ca.open, func(s openSubject) bool {
		t := s.trial
		return t.unreported() && !policy.Revokes(t.Host) && window.OverlapMs(t.missingReport(cmp.Or(t.endedAtMs, window.ToMs)).Period) > 0
	})
}

// missingTrialReports returns the trials that lack their report, and overlap a window or the
// span of one of its claims.
func (b *Buffer) missingTrialReports(window model.Period, policy *model.Policy) []evidence.MissingReport {
	var missing []evidence.MissingReport
	for _, s := range b.open {
		if t := s.trial; t.unreported() && t.openedAtMs < window.ToMs {
			missing = append(missing, t.missingReport(cmp.Or(t.endedAtMs, window.ToMs)))
		}
	}
	slices.SortFunc(missing, func(a, b evidence.MissingReport) int { return cmp.Compare(a.Member, b.Member) })
	missing = append(missing, b.unreported...)
	if len(missing) == 0 {
		return nil
	}
	span := model.Period{FromMs: b.claimedSinceMs(window), ToMs: window.ToMs}
	return slices.DeleteFunc(missing, func(m evidence.MissingReport) bool { return m.OverlapMs(span) == 0 || policy.Revokes(m.Host) })
}

// splitTrials returns the results that a window is given, and the rest. A trial's goes
// with the claim that ended it.
func (q *windowQueue) splitTrials(window model.Period) (own, later []evidence.Trial) {
	isLater := func(t *evidence.Trial) bool { return t.Kind == model.AuditTrial && t.ToMs > window.ToMs }
	laterCount := 0
	for i := range q.trials {
		if isLater(&q.trials[i]) {
			laterCount++
		}
	}
	if laterCount == 0 {
		return q.trials, nil
	}
	// A storm has tens of thousands, and growing the lists to that would hold up its shard.
	own, later = slices.Grow(own, len(q.trials)-laterCount), slices.Grow(later, laterCount)
	for i := range q.trials {
		if t := &q.trials[i]; isLater(t) {
			later = append(later, *t)
		} else {
			own = append(own, *t)
		}
	}
	return own, later
}

// keepTrials puts back the results that a seal left for later windows.
func (q *windowQueue) keepTrials(later []evidence.Trial) {
	for i := range later {
		if len(q.observations)+len(q.trials) == 0 || later[i].ToMs < q.evidenceAtMs {
			q.evidenceAtMs = later[i].ToMs
		}
		q.trials = later[:i+1]
	}
}
