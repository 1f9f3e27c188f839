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
	// Lasted is set if a peer was there throughout, and Left is what that has last said it lacks.
	Lasted bool
	Left   int64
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
		r.void(w.Policy, w.ToMs)
		if proof := w.decide(member, r, later[member]); r.changed || proof.Outcome != r.told || proof.Outcome == evidence.ProofAwaited && proof.DueMs <= w.ToMs {
			r.told, r.changed = proof.Outcome, false
			proofs = append(proofs, proof)
		}
		if r.stops.ToMs <= w.ToMs {
			r.stops = model.Period{}
		}
		if b.records[member] = r; r == (record{atMs: r.atMs}) {
			delete(b.records, member)
		}
	}
	slices.SortFunc(proofs, func(a, b evidence.FreeProof) int { return cmp.Compare(a.Member, b.Member) })
	return proofs
}

// retreated returns the free downloaders whose left has risen again. One that shows
// its data only for a moment gives no chance to ask.
func (w *Window) retreated() map[model.MemberID]bool {
	left, rose := map[model.MemberID]int64{}, map[model.MemberID]bool{}
	for _, claims := range [...]iter.Seq[*evidence.Claim]{w.Claims, w.Later} {
		for claim := range claims {
			last, followed := left[claim.Member]
			if followed && max(claim.LeftBefore, claim.LeftAfter)-last > w.Shape.PieceLength {
				rose[claim.Member] = true
			}
			if followed || freePart(claim).any() {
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
		chance := model.Period{FromMs: claim.ToMs, ToMs: claim.ToMs + w.Policy.IntervalMs}
		stay, stopped := w.StayOf(claim.Member, chance), r.stops.ToMs >= chance.FromMs && r.stops.FromMs < chance.ToMs
		if r.beyondReach = w.Deleted || stay.BeyondReach; stay.Lasted && !stopped && !retreated && !r.beyondReach {
			r.offered = max(r.offered, min(r.provable(max(claim.LeftAfter, stay.Left), w.Shape), model.ProvedBytes(owed.bytes)))
		}
	}
	b.put(claim.Member, &r)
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
