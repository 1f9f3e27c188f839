package evidence

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// FreeProof is what a swarm's record says of one member's free download, from feature level 7.
// It holds until a later window has another.
type FreeProof struct {
	Member model.MemberID
	// Unvouched is the bytes beyond what its pieces vouch for, those of the window's Later claims included.
	Unvouched int64
	// Host checked its last piece, or is zero. InStorm is set if one came in a storm, where it covers the whole download.
	Host    model.HostID
	InStorm bool
	Outcome ProofOutcome
	// DueMs is when an awaited proof should next be looked at.
	DueMs int64
}

// ProofOutcome says what came of asking for a piece.
type ProofOutcome uint8

// The outcomes. A later piece turns any of them into ProofGiven.
const (
	// ProofGiven leaves nothing unproved, and ProofAwaited has time left.
	ProofGiven ProofOutcome = iota
	ProofAwaited
	// ProofRefused means that a sound machine asked, and got no good piece.
	ProofRefused
	// ProofEvaded means that the member left before it could be asked, or announced too little of the torrent for a piece to prove the bytes.
	ProofEvaded
	// ProofUnasked means that it was there to be asked, and no sound machine did.
	ProofUnasked
	// ProofBeyondReach means that no witness could be sent: the torrent was deleted, or no machine has the member's address family.
	// A cheat can choose that, so it backs nothing, and yet is no miss.
	ProofBeyondReach
)

// IsMiss reports whether the outcome counts against its member.
func (o ProofOutcome) IsMiss() bool { return o == ProofRefused || o == ProofEvaded }

// codeFreeProofs codes them by the steps between their members, and their times by the window's.
func (in *Inputs) codeFreeProofs(c *codec.Coder) {
	var previous model.MemberID
	codec.SliceOf(c, &in.FreeProofs, func(c *codec.Coder, p *FreeProof) {
		step := uint64(p.Member - previous)
		if codec.Uint(c, &step); c.Decoding() {
			p.Member = previous + model.MemberID(step)
		}
		previous = p.Member
		codec.Int(c, &p.Unvouched)
		codec.Uint(c, &p.Host)
		codec.Bool(c, &p.InStorm)
		if codec.Uint(c, &p.Outcome); p.Outcome == ProofAwaited {
			codec.Near(c, &p.DueMs, in.Window.ToMs)
		}
	})
}
