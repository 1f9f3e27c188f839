package window

import (
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// An honest leecher may choke the witness, or leave before its next announce. So one that shows no piece is
// asked samplesMax times, and from level 3 up to heldSamplesMax times while the swarm holds bytes. Both chosen.
const samplesMax, heldSamplesMax = 2, 8

// rememberedMax bounds the members that a seal remembers to ask. A sample of a larger crowd speaks for the rest.
const rememberedMax = 1024

func downloadsFree(claim *evidence.Claim) bool {
	return claim.DownPercent == 0 && (claim.Downloaded > 0 || claim.LeftAfter < claim.LeftBefore)
}

// partlyFree reports whether some of a claim's download waits for proof at level 3.
func partlyFree(claim *evidence.Claim) bool {
	return claim.DownPercent.Millionths() < model.Million && claim.Downloaded > 0
}

// FreeDownloaders yields, perhaps more than once, the members whose unsealed claims download
// at no cost, unless they have shown a piece or failed to. From level 3 it goes on with those of
// sealed claims while the swarm holds bytes. It starts at any claim. From level 7 Owing takes its place.
func (b *Buffer) FreeDownloaders(start int, policy *model.Policy) iter.Seq[model.MemberID] {
	level3 := policy.Follows(model.ProofOfPossession)
	return func(yield func(model.MemberID) bool) {
		if policy.Follows(model.ProofRecords) {
			return
		}
		claims := b.claims.len()
		if !b.claims.mayHaveFree() {
			claims = 0
		}
		for i := range claims {
			claim := b.claims.at((start + i) % b.claims.len())
			if !downloadsFree(claim) && (!level3 || !partlyFree(claim)) {
				continue
			}
			if h := b.AuditHistory(claim.Member); h.Verified == 0 && h.Sampled < samplesMax && !yield(claim.Member) {
				return
			}
		}
		for i := 0; i < len(b.outcomes) && level3 && b.revisitAtMs != 0; i++ {
			if o := &b.outcomes[(start+i)%len(b.outcomes)]; o.free && b.MayAskForPiece(o.member) && !yield(o.member) {
				return
			}
		}
	}
}

// MayAskForPiece reports whether a member has neither shown a piece here nor used up its chances.
func (book *auditBook) MayAskForPiece(member model.MemberID) bool {
	h := book.AuditHistory(member)
	return h.Verified == 0 && h.Sampled < heldSamplesMax
}

// HasFreeDownloads reports whether an unsealed claim downloads at less than the full charge.
func (q *windowQueue) HasFreeDownloads() bool {
	if !q.claims.mayHaveFree() {
		return false
	}
	for claim := range q.claims.all() {
		if partlyFree(claim) {
			return true
		}
	}
	return false
}

// NoteAuditable records whether the planner finds the file by which witnesses check pieces. An assignment also shows that
// it does. It finds none of a deleted torrent, so from level 7 this ends no wait for a piece.
func (q *windowQueue) NoteAuditable(auditable bool) { q.unauditable = !auditable }

// asked lists the members whose possession audits are open.
func (book *auditBook) asked(policy *model.Policy) (members []model.MemberID) {
	for _, a := range book.audits {
		if a.Kind == model.AuditPossession && policy.Follows(model.ProofOfPossession) && !policy.Follows(model.ProofRecords) {
			members = append(members, a.Member)
		}
	}
	return members
}

// rememberFreeDownloaders is called with the number of claims that a seal takes.
func (b *Buffer) rememberFreeDownloaders(claims int) {
	if !b.claims.mayHaveFree() {
		return
	}
	for i := range claims {
		claim := b.claims.at(i)
		if !partlyFree(claim) {
			continue
		}
		at, found := b.findOutcomes(claim.Member)
		if !found && len(b.outcomes) >= rememberedMax {
			continue
		}
		if !found {
			b.outcomes = slices.Insert(b.outcomes, at, memberOutcomes{member: claim.Member})
		}
		o := &b.outcomes[at]
		o.free, o.atMs = true, max(o.atMs, claim.ToMs)
	}
}
