package possession

import (
	"cmp"
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Window is one that is being sealed.
type Window struct {
	model.Period
	// NowMs is when.
	NowMs  int64
	Policy *model.Policy
	Shape  model.Shape
	// Claims are its own, and Later those after it. Either may be empty if none downloads for free.
	Claims, Later iter.Seq[*evidence.Claim]
	// Deleted is set if the torrent is, so that no witness can ask.
	Deleted bool
	// StayOf looks for a peer of a member that was there throughout a time.
	StayOf func(model.MemberID, model.Period) Stay
	// AskedSince returns when a request to a member was made whose witness is still at it, or zero.
	AskedSince func(model.MemberID) int64
	// After returns when the shard will have served for so long since a time.
	After func(atMs, servedMs int64) int64
}

// Stay is what a swarm knows of a member's presence.
type Stay struct {
	// Lasted is set if a peer within reach was there throughout, and Left is what that has last said it lacks.
	Lasted bool
	Left   int64
	// Gone is set if that peer has stopped since. It may have done so before, and only repeated that.
	Gone bool
	// BeyondReach is set if no witness machine has an address of the same family as any of the member's.
	BeyondReach bool
}

// Seal enters a window's claims. It returns, in order of member, the records that have changed or have later claims.
func (b *Book) Seal(w *Window) (proofs []evidence.FreeProof) {
	later, retreated := PendingIn(w.Later), w.retreated()
	for claim := range w.Claims {
		if more := freePart(claim); more.any() {
			b.enter(claim, more, retreated[claim.Member], w)
		}
	}
	for member := range later {
		r := b.records[member]
		r.changed, r.atMs = true, max(r.atMs, w.ToMs)
		b.put(member, &r)
	}
	for member, r := range b.records {
		r.void(w.Policy, w.NowMs)
		if _, moved := retreated[member]; !moved && r.mayOffer() {
			w.offer(member, &r, nil)
		}
		if proof := w.decide(member, r, later[member]); r.changed || proof.Outcome != r.told || proof.Outcome == evidence.ProofAwaited && proof.DueMs <= w.ToMs {
			r.told, r.changed = proof.Outcome, false
			proofs = append(proofs, proof)
		}
		r.obstacles.forgetBefore(w.ToMs)
		if b.records[member] = r; r == (record{atMs: r.atMs}) {
			delete(b.records, member)
		}
	}
	slices.SortFunc(proofs, func(a, b evidence.FreeProof) int { return cmp.Compare(a.Member, b.Member) })
	return proofs
}

// retreated says of each member with unsealed free bytes whether its left has risen again. One that shows
// its data only for a moment gives no chance to ask.
func (w *Window) retreated() map[model.MemberID]bool {
	left, rose := map[model.MemberID]int64{}, map[model.MemberID]bool{}
	for _, claims := range [...]iter.Seq[*evidence.Claim]{w.Claims, w.Later} {
		for claim := range claims {
			last, followed := left[claim.Member]
			if followed || freePart(claim).any() {
				rose[claim.Member] = rose[claim.Member] || followed && max(claim.LeftBefore, claim.LeftAfter)-last > w.Shape.PieceLength
				left[claim.Member] = claim.LeftAfter
			}
		}
	}
	return rose
}

func (b *Book) enter(claim *evidence.Claim, more download, retreated bool, w *Window) {
	r := b.records[claim.Member]
	r.rise(more, claim.ToMs, w.Shape)
	if owed := r.expected(w.Shape); owed.unproved() > 0 {
		if r.beyondReach = w.Deleted || w.StayOf(claim.Member, claim.Period).BeyondReach; !retreated {
			w.offer(claim.Member, &r, claim)
		}
	}
	b.put(claim.Member, &r)
}

// offer looks for a chance to ask after a claim or, without one, after the window's start. Only the time
// straight after a claim is known to have no earlier stop, so any other takes a peer that is still there.
func (w *Window) offer(member model.MemberID, r *record, claim *evidence.Claim) {
	fromMs, left := w.FromMs, int64(0)
	if claim != nil {
		fromMs, left = claim.ToMs, claim.LeftAfter
	}
	chance := r.obstacles.firstChance(fromMs, w.Policy.IntervalMs)
	if w.Deleted || chance.ToMs > w.NowMs {
		return
	}
	if stay := w.StayOf(member, chance); stay.Lasted && (!stay.Gone || claim != nil && chance.FromMs == fromMs) {
		r.offered = max(r.offered, min(r.provable(max(left, stay.Left), w.Shape), model.ProvedBytes(r.expected(w.Shape).bytes)))
	}
}

// rise adds bytes that were reported at a time.
func (r *record) rise(more download, atMs int64, shape model.Shape) {
	before := r.unproved()
	if *r = r.plus(more, shape); r.unproved()-before > before/materialOneIn {
		r.sinceMs = max(r.sinceMs, atMs)
	}
	r.atMs, r.changed, r.dormant = max(r.atMs, atMs), true, false
}

// decide takes a copy of the record, to which it adds the later claims. A witness that was sent in time is waited for.
func (w *Window) decide(member model.MemberID, whole record, later pendingDownload) evidence.FreeProof {
	if later.any() {
		whole.rise(later.download, later.toMs, w.Shape)
	}
	proof := evidence.FreeProof{Member: member, Unvouched: whole.unvouched(), Host: whole.proof.host, InStorm: whole.proof.inStorm}
	if whole.unproved() == 0 {
		return proof
	}
	dueMs := w.After(whole.sinceMs, waitAge*max(w.Policy.WindowMs, w.Policy.IntervalMs))
	askedMs := w.AskedSince(member)
	if underWay := askedMs != 0 && askedMs <= dueMs && whole.failures == 0; dueMs > w.ToMs || underWay {
		proof.Outcome, proof.DueMs = evidence.ProofAwaited, dueMs
	} else {
		proof.Outcome = whole.verdict()
	}
	return proof
}
