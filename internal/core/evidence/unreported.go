package evidence

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Unreported is a download that a member may have hidden. It exists from feature level 4.
type Unreported struct {
	Member model.MemberID
	model.Period
	// Seen is what two canaries saw it gain, less what it has reported or been charged.
	// It is zero if only the member's announces point to a download.
	Seen int64
	// Chargeable is the part of Seen that is to be charged, as far as the swarm has a gap.
	Chargeable  int64
	DownPercent model.Percent
}

// Code implements codec.Value.
func (u *Unreported) Code(c *codec.Coder) {
	u.Member.Code(c)
	u.Period.Code(c)
	codec.Int(c, &u.Seen)
	codec.Int(c, &u.Chargeable)
	codec.Uint(c, &u.DownPercent)
}

// Match is the scorer's answer to an Unreported download that overlaps a gap.
type Match struct {
	Member model.MemberID
	// Charged now backs uploads. Gap is what the other members' claims of that time still lack.
	Charged, Gap int64
}

// Code implements codec.Value.
func (m *Match) Code(c *codec.Coder) {
	m.Member.Code(c)
	codec.Int(c, &m.Charged)
	codec.Int(c, &m.Gap)
}
