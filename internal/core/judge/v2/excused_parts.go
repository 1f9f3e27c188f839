package v2

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
)

// sureBytesMax is the most that a member is paid for sure bytes in allowancePeriodMs. It is chosen, and
// bounds what a cheat with the data can collect of the copies that web seeds and crashed seeders leave.
const sureBytesMax = 10 << 30

// excusedParts sums the findings' evidence.ExcusedParts, from feature level 6.
type excusedParts struct {
	// sure is a second allowance, which has earned exactly those bytes. It needs no good record, since downloads back it.
	sure       allowance
	unreceived int64
}

func (p *excusedParts) empty() bool {
	return p.sure.earned|p.sure.spent|p.unreceived == 0 && len(p.sure.recent) == 0
}

func (p *excusedParts) Code(c *codec.Coder) {
	p.sure.code(c, 0)
	codec.Int(c, &p.unreceived)
}

// observe follows backing.add, which has left so many bytes excused.
func (p *excusedParts) observe(f *evidence.Finding, cover *ruling.Cover, excused int64) {
	sure := f.ExcusedParts.Sure
	if cover != nil {
		sure -= cover.Sure
	}
	p.sure.earned = min(shifted(p.sure.earned, sure), excused)
	p.unreceived = min(shifted(p.unreceived, f.ExcusedParts.Unreceived), excused)
}

// afterPardon keeps only the recent payments, since the pardon has settled every claim.
func (p *excusedParts) afterPardon() excusedParts {
	return excusedParts{sure: allowance{recent: p.sure.recent}}
}

// advanceSure is advance for the sure bytes.
func (r *Record) advanceSure(most, nowMs int64) int64 {
	sure := &r.excusedParts.sure
	bytes := sure.spend(min(most, r.advanceable(), sure.earned-sure.spent), sureBytesMax, nowMs)
	r.backing.advanced += bytes
	return bytes
}

// refund takes back advances that are now backed: first those for bytes that no longer count as sure.
func (s *State) refund(bytes int64) {
	sure := &s.excusedParts.sure
	backed := within(sure.spent-sure.earned, bytes)
	sure.refund(backed)
	s.allowance.refund(bytes - backed)
}
