package window

import (
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// UnsealedReports yields the host of the reports that await a seal, with their number of observations. A host may come many times.
func (q *windowQueue) UnsealedReports() iter.Seq2[model.HostID, int] {
	return func(yield func(model.HostID, int) bool) {
		for rest := q.observations; len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].Host == rest[0].Host {
				n++
			}
			if !yield(rest[0].Host, n) {
				return
			}
			rest = rest[n:]
		}
	}
}

// ShrinkRevoked keeps of the revoked hosts' reports only what the scorer still reads: that a session had a take, and how much
// of it each member is said to have sent. That makes one report for each assigned session and window.
func (b *Buffer) ShrinkRevoked(clock *Clock, policy *model.Policy) {
	type stretch struct {
		session uint64
		endMs   int64
	}
	type sender struct {
		stretch
		member model.MemberID
	}
	var kept []evidence.Observation
	var reports [][]evidence.Observation
	reportOf, placeOf := map[stretch]int{}, map[sender]int{}
	for _, e := range b.observations {
		if !policy.Revokes(e.Host) {
			kept = append(kept, e)
			continue
		}
		if e.TakeBytes == 0 || e.Member != 0 && !e.Audit && e.Good() == 0 {
			continue
		}
		e.Period = model.Period{FromMs: min(e.FromMs, clock.NowMs-1), ToMs: min(e.ToMs, clock.NowMs)}
		blank := evidence.Observation{
			Session: e.Session, Host: e.Host, Period: e.Period, WantedMs: -1, UnchokedMs: -1, Audit: e.Audit, Tour: e.Tour, TakeBytes: e.TakeBytes,
		}
		at := stretch{e.Session, endOfWindow(e.FromMs+1, policy)}
		r, found := reportOf[at]
		if !found {
			r, reportOf[at], reports = len(reports), len(reports), append(reports, []evidence.Observation{blank})
			b.noteEvidence(e.FromMs+1, clock, policy)
		}
		i, found := placeOf[sender{at, e.Member}]
		if !found && e.Member != 0 {
			i, blank.Member = len(reports[r]), e.Member
			placeOf[sender{at, e.Member}], reports[r] = i, append(reports[r], blank)
		}
		sum := &reports[r][i]
		sum.FromMs, sum.ToMs, sum.Received = min(sum.FromMs, e.FromMs), max(sum.ToMs, e.ToMs), model.Add(sum.Received, e.Good())
	}
	b.observations = slices.Concat(kept, slices.Concat(reports...))
}
