package window

import (
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/possession"
	"github.com/lanternhold/lanternhold/internal/core/score"
)

// This file joins the swarm's claims, audits and reports to its records of free downloads, from feature level 7.

// Owing is possession.Book.Owing. A member is unaskable also while it is occupied.
func (b *Buffer) Owing(shape model.Shape, leftOf func(model.MemberID) (int64, bool)) (debts []possession.Debt, unaskable []model.MemberID) {
	pending := b.pendingFree()
	if len(pending)+b.proofs.Len() == 0 {
		return nil, nil
	}
	occupied := b.occupied(pending)
	return b.proofs.Owing(pending, shape, func(member model.MemberID) (int64, bool) {
		if _, found := occupied[member]; found {
			return 0, false
		}
		return leftOf(member)
	})
}

func (q *windowQueue) pendingFree() possession.Pending {
	return possession.PendingIn(q.freeClaimsIn(0, q.claims.len()))
}

// occupied returns the members that have reported free bytes under an audit that is still open, and when that began. They
// can get no request meanwhile. An audit that came after the bytes was the planner's choice, and one that is still asking
// for a piece is a request.
func (b *Buffer) occupied(pending possession.Pending) map[model.MemberID]int64 {
	occupied := map[model.MemberID]int64{}
	note := func(a *model.Assignment) {
		if b.proofs.RoseSince(a.Member, pending, a.FromMs) {
			occupied[a.Member] = a.FromMs
		}
	}
	for _, s := range b.subjects {
		if s.trial != nil {
			note(&s.trial.Assignment)
		}
	}
	for i := range b.drawn {
		note(&b.drawn[i].Assignment)
	}
	for _, a := range b.audits {
		if asks := a.trial.Unanswered() && (a.Kind == model.AuditPossession || !b.witnessLeft(a)); !asks {
			note(&a.Assignment)
		}
	}
	return occupied
}

// NoteUnaskable enters those that Owing has called so at a time.
func (b *Buffer) NoteUnaskable(members []model.MemberID, atMs int64, policy *model.Policy) {
	for _, member := range members {
		b.proofs.Exclude(member, model.Period{FromMs: atMs, ToMs: atMs}, policy)
	}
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
func (b *Buffer) NoteStop(member model.MemberID, nowMs int64, policy *model.Policy) {
	if b.mayRecord(member) {
		b.proofs.Exclude(member, model.Period{FromMs: nowMs, ToMs: nowMs}, policy)
	}
}

// mayRecord reports whether a member has a record, or any unsealed claim may give it one.
func (b *Buffer) mayRecord(member model.MemberID) bool {
	return b.proofs.Has(member) || b.hasFreeProgress()
}

// recordPieces enters a report's good pieces. request is its session's audit, or nil, which has yet to observe it.
func (b *Buffer) recordPieces(observations []evidence.Observation, request *audit, inStorm bool, nowMs int64, policy *model.Policy) {
	for i := range observations {
		e := &observations[i]
		if !e.ProvesPiece() || policy.Revokes(e.Host) || !b.mayRecord(e.Member) {
			continue
		}
		answers := request != nil && request.Member == e.Member && request.trial.Verified == 0
		if answers && e.PartBytes != 0 { // its member chose how long to keep a request for more waiting
			b.proofs.Exclude(e.Member, model.Period{FromMs: request.FromMs, ToMs: nowMs}, policy)
		}
		asked := answers && request.Kind == model.AuditPossession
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
	for member, sinceMs := range b.occupied(b.pendingFree()) { // a backtest has no planner to say so
		b.proofs.Exclude(member, model.Period{FromMs: sinceMs, ToMs: clock.NowMs}, &d.Policy)
	}
	d.FreeProofs = b.proofs.Seal(&possession.Window{
		Period: d.Window, NowMs: clock.NowMs, Policy: &d.Policy, Shape: model.Shape{Size: d.Size, PieceLength: d.PieceLength},
		Claims: b.freeClaimsIn(0, d.ownClaims), Later: b.freeClaimsIn(d.ownClaims, b.claims.len()),
		Deleted: b.unauditable, StayOf: stayOf, AskedSince: b.askedSince, After: clock.After,
	})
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
