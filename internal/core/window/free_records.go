package window

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/possession"
	"github.com/lanternhold/lanternhold/internal/core/score"
)

// This file joins the swarm's claims, audits and reports to its records of free downloads, from feature level 7.

// Owing returns those whom a witness should ask for a piece. leftOf is as for possession.Book.Owing.
func (b *Buffer) Owing(shape model.Shape, leftOf func(model.MemberID) (int64, bool)) []possession.Debt {
	return b.proofs.Owing(possession.PendingIn(b.freeClaimsIn(0, b.claims.len())), shape, leftOf)
}

// hasFreeProgress reports whether an unsealed claim would give its member a record.
func (q *windowQueue) hasFreeProgress() bool {
	for claim := range q.freeClaimsIn(0, q.claims.len()) {
		if partlyFree(claim) || downloadsFree(claim) {
			return true
		}
	}
	return false
}

// pendingOf sums the free bytes in a few members' unsealed claims.
func (q *windowQueue) pendingOf(members []model.MemberID) possession.Pending {
	members = slices.Sorted(slices.Values(members))
	return possession.PendingIn(func(yield func(*evidence.Claim) bool) {
		for claim := range q.freeClaimsIn(0, q.claims.len()) {
			if _, found := slices.BinarySearch(members, claim.Member); found && !yield(claim) {
				return
			}
		}
	})
}

// freeClaimsIn yields the claims between two positions, or none if it knows that no claim downloads for free.
func (q *windowQueue) freeClaimsIn(from, to int) iter.Seq[*evidence.Claim] {
	return func(yield func(*evidence.Claim) bool) {
		if !q.claims.mayHaveFree() {
			return
		}
		for i := from; i < to; i++ {
			if !yield(q.claims.at(i)) {
				return
			}
		}
	}
}

// NoteStop follows a stopped of any of a member's peers. A seeder's makes no claim, and may be repeated to look like a stay.
func (b *Buffer) NoteStop(member model.MemberID, nowMs int64) {
	if b.hasFreeProgress() {
		b.proofs.Exclude(member, model.Period{FromMs: nowMs, ToMs: nowMs}, nowMs)
	}
}

// recordPieces enters a report's good pieces. request is its session's audit, or nil, which has yet to observe it.
// A piece is kept if its member has a record, or if any unsealed claim may give it one.
func (b *Buffer) recordPieces(observations []evidence.Observation, request *audit, inStorm bool, nowMs int64, policy *model.Policy) {
	for i := range observations {
		e := &observations[i]
		if !e.ProvesPiece() || policy.Revokes(e.Host) || !b.proofs.Has(e.Member) && !b.hasFreeProgress() {
			continue
		}
		asked := request != nil && request.Kind == model.AuditPossession && request.Member == e.Member && request.trial.Verified == 0
		b.proofs.Prove(possession.Piece{Member: e.Member, Host: e.Host, PartBytes: e.PartBytes, Asked: asked, InStorm: inStorm}, nowMs)
	}
}

// recordFailures follows a report that an audit has observed. A request has failed once all reports of a sound machine show no piece.
func (b *Buffer) recordFailures(a *audit, s *session, report *model.WitnessReport, nowMs int64, policy *model.Policy) {
	a.unsound = a.unsound || report.Hindered || report.CutOff
	if !s.complete() || a.unsound && a.trial.Failed == 0 || policy.Revokes(a.Host) {
		return
	}
	asked := a.booked
	if !a.IsTour() && a.trial.Unanswered() {
		asked = []model.MemberID{a.Member}
	}
	if len(asked) == 0 {
		return
	}
	pending := b.pendingOf(asked)
	for _, member := range asked {
		b.proofs.Fail(member, a.Host, pending, nowMs)
	}
}

// SealProofs sets the FreeProofs of a draft that is otherwise complete. stayOf is as in possession.Window.
func (b *Buffer) SealProofs(d *Draft, stayOf func(model.MemberID, model.Period) possession.Stay, clock *Clock) {
	if d.Unauditable {
		b.proofs = possession.Book{}
		return
	}
	b.adoptEarlierProofs(d, clock.NowMs)
	if b.proofs.Len() == 0 && (!d.Audited || !b.hasFreeProgress()) {
		return
	}
	occupied := b.occupiedSeeders(d)
	freeToAsk := func(member model.MemberID, during model.Period) possession.Stay {
		stay, busy := stayOf(member, during), occupied[member]
		stay.Lasted = stay.Lasted && (busy.FromMs >= during.FromMs || busy.ToMs < during.ToMs-during.LengthMs()/2)
		return stay
	}
	d.FreeProofs = b.proofs.Seal(&possession.Window{
		Period: d.Window, Policy: &d.Policy, Shape: model.Shape{Size: d.Size, PieceLength: d.PieceLength},
		Claims: b.freeClaimsIn(0, d.ownClaims), Later: b.freeClaimsIn(d.ownClaims, b.claims.len()),
		Deleted: b.unauditable, StayOf: freeToAsk, AskedSince: b.askedSince, After: clock.After,
	})
}

// occupiedSeeders returns the times in which members could get no request, since an earlier audit awaited their
// announce. One that reports a download just then, and falls silent, has chosen not to be asked.
func (b *Buffer) occupiedSeeders(d *Draft) map[model.MemberID]model.Period {
	occupied := map[model.MemberID]model.Period{}
	for _, t := range slices.Concat(d.Trials, d.laterTrials) {
		if t.Kind == model.AuditTrial || t.Kind == model.AuditIsolation {
			occupied[t.Member] = model.Period{FromMs: cmp.Or(occupied[t.Member].FromMs, t.FromMs), ToMs: t.ToMs}
		}
	}
	open := func(a *model.Assignment) {
		occupied[a.Member] = model.Period{FromMs: cmp.Or(occupied[a.Member].FromMs, a.FromMs), ToMs: math.MaxInt64}
	}
	for _, s := range b.subjects {
		if s.trial != nil {
			open(&s.trial.Assignment)
		}
	}
	for i := range b.drawn {
		open(&b.drawn[i].Assignment)
	}
	for _, a := range b.audits {
		if (a.Kind != model.AuditPossession || a.trial.Verified > 0) && a.trial.ToMs == 0 && b.witnessLeft(a) {
			open(&a.Assignment)
		}
	}
	return occupied
}

// askedSince returns when a member's open request for a piece was made, unless its witness is done or was given up.
func (b *Buffer) askedSince(member model.MemberID) int64 {
	if len(b.audits) == 0 {
		return 0
	}
	if a := b.indexed().audits[member]; a != nil && a.Kind == model.AuditPossession {
		if s := b.sessionOf(a); s != nil && s.open() {
			return a.FromMs
		}
	}
	return 0
}

// adoptEarlierProofs takes over, at the swarm's first seal of this level, what its scorer knew and what that was about to learn.
func (b *Buffer) adoptEarlierProofs(d *Draft, nowMs int64) {
	earlier, first := score.EarlierProofs(d.ScorerState)
	for i := range earlier {
		b.proofs.Adopt(&earlier[i], nowMs)
	}
	if first {
		b.recordPieces(b.observations, nil, d.Storm != nil, nowMs, &d.Policy)
	}
}
