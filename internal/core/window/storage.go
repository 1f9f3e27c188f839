package window

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A storage audit is in a buffer so that the bytes which its witness takes are paid, and so that no
// other audit of its member runs beside it. It yields no trial, so its silence never reaches the scorer.

// markStorage follows grant.mark. The take also covers the seeders that finish the member's piece. Like a
// tour's, it is the same whatever a member could send.
func (a *audit) markStorage(observations []evidence.Observation) {
	for i := range observations {
		observations[i].TakeBytes, observations[i].Tour = a.TakeBytes, true
	}
}

// AuditsStorage reports whether a session is a storage audit's.
func (book *auditBook) AuditsStorage(session uint64) bool {
	return slices.ContainsFunc(book.audits, func(a *audit) bool { return a.session == session && a.Kind == model.AuditStorage })
}

// storageRepeatMs is for how long a command can be sent again, in which a repeated assignment must be recognized.
const storageRepeatMs = 15_000

// storageIsOver reports whether the witness has left, and the member has announced what it took.
func (cov *coverage) storageIsOver(a *audit, nowMs, voidBeforeMs int64) bool {
	s := cov.sessionOf(a)
	if s == nil || a.ToMs < voidBeforeMs {
		return true
	}
	if neverCame := a.ToMs <= nowMs && !s.joined && len(s.spans) == 0; neverCame && s.open() {
		s.closedAtMs = nowMs
	}
	return s.complete() && a.trial.ToMs != 0 && nowMs >= min(a.ToMs, a.FromMs+storageRepeatMs)
}

// OpenForStorage is called on a new buffer that a storage audit needs. Such audits reach many idle swarms,
// and the scorer has nothing to remember of one until somebody downloads there.
func (q *windowQueue) OpenForStorage() { q.undownloaded = true }

// noteDownloads is called with the number of claims that a seal takes.
func (q *windowQueue) noteDownloads(claims int) {
	for i := 0; i < claims && q.undownloaded; i++ {
		claim := q.claims.at(i)
		q.undownloaded = claim.Downloaded|claim.LeftBefore|claim.LeftAfter == 0
	}
}
