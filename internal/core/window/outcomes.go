package window

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
)

// Outcomes counts how a member's closed audits in one swarm went, among those
// that had a witness and no disturbance. It steers later audits, and is no evidence.
type Outcomes struct {
	Matched   int64
	Excessive int64
	// Unserved counts the excessive ones in which the witness got nothing.
	Unserved int64
}

// Code implements codec.Value.
func (o *Outcomes) Code(c *codec.Coder) {
	codec.Int(c, &o.Matched)
	codec.Int(c, &o.Excessive)
	codec.Int(c, &o.Unserved)
}

type memberOutcomes struct {
	Outcomes
	member model.MemberID
	atMs   int64 // of the latest; they expire at the horizon
}

func (o *memberOutcomes) Code(c *codec.Coder) {
	o.Outcomes.Code(c)
	o.member.Code(c)
	codec.Int(c, &o.atMs)
}

func (b *Book) findOutcomes(member model.MemberID) (int, bool) {
	return slices.BinarySearchFunc(b.outcomes, member, func(o memberOutcomes, m model.MemberID) int { return cmp.Compare(o.member, m) })
}

// Outcomes returns a member's.
func (b *Book) Outcomes(member model.MemberID) Outcomes {
	if i, ok := b.findOutcomes(member); ok {
		return b.outcomes[i].Outcomes
	}
	return Outcomes{}
}

func (b *Book) countOutcome(t *evidence.Trial) {
	if t.Kind != model.AuditClosed || !t.Shown || t.Disturbed {
		return
	}
	i, ok := b.findOutcomes(t.Member)
	if !ok {
		b.outcomes = slices.Insert(b.outcomes, i, memberOutcomes{member: t.Member})
	}
	o := &b.outcomes[i]
	o.atMs = t.ToMs
	switch {
	case !score.Excessive(t):
		o.Matched++
	case t.Received == 0:
		o.Excessive++
		o.Unserved++
	default:
		o.Excessive++
	}
}
