package window

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A leecher's piece is drawn among those that it has announced, so it proves no more than those. From feature level 4
// the proof lapses once the member announces over provedGrowth times as much, and the member is asked again.

const provedGrowth = model.ProvedGrowth

// partProof is what a good piece proves, if that can lapse. It is zero otherwise.
type partProof struct {
	// heldBytes is how much of the torrent the member had announced.
	heldBytes int64
	lapsed    bool
	// sampled counts the possession audits that have brought no piece since the lapse.
	sampled int64
}

func (p *partProof) Code(c *codec.Coder) {
	codec.Int(c, &p.heldBytes)
	codec.Bool(c, &p.lapsed)
	codec.Int(c, &p.sampled)
}

// NoteAsked follows Assign for an audit whose member has announced heldBytes of a torrent. Its piece is drawn among at least those.
func (book *auditBook) NoteAsked(heldBytes, size int64) {
	if heldBytes < size/provedGrowth {
		book.audits[len(book.audits)-1].proof = partProof{heldBytes: max(1, heldBytes)}
	}
}

// NoteProgress follows an announce by which a member has heldBytes of the torrent.
func (b *Buffer) NoteProgress(member model.MemberID, heldBytes int64) {
	if i, found := b.findOutcomes(member); found {
		b.outcomes[i].proof.follow(heldBytes)
	}
	if len(b.audits) == 0 {
		return
	}
	if a := b.indexed().audits[member]; a != nil {
		a.proof.follow(heldBytes)
	}
}

func (p *partProof) follow(heldBytes int64) {
	p.lapsed = p.lapsed || p.heldBytes != 0 && heldBytes/provedGrowth > p.heldBytes
}

// countProof is called for an audit that has ended, before its trial is counted.
func (o *memberOutcomes) countProof(a *audit) {
	switch provedAll := o.Verified > 0 && o.proof.heldBytes == 0; {
	case a.trial.Verified > 0 && !provedAll:
		o.proof = a.proof
	case o.proof.lapsed && a.Kind == model.AuditPossession:
		o.proof.sampled++
	}
}

// ProofLapsed reports whether a member has announced far more than its last piece proved.
func (book *auditBook) ProofLapsed(member model.MemberID) bool {
	i, found := book.findOutcomes(member)
	return found && book.outcomes[i].proof.lapsed
}
