package v1

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// allowancePercent of a member's backed bytes is the most that is advanced to it.
const allowancePercent = 10

// freeSwarmsMax is in how many swarms one member's free downloads back another's upload.
const freeSwarmsMax = 4

// credit is the state behind a Record's totals.
type credit struct {
	// unbacked is the part of Judged that no download backs, whatever the enforcement.
	unbacked int64
	// dismissed is how much of that staff have looked at.
	dismissed int64
	// excused is the part of unbacked that is believed, and advanced what was credited for that.
	excused  int64
	advanced int64
	// sources counts the swarms in which each member's free downloads backed this one.
	sources ruling.Counts
}

func (cr *credit) code(c *codec.Coder, balance *ruling.Balance) {
	codec.Int(c, &cr.unbacked)
	codec.Int(c, &cr.dismissed)
	codec.Int(c, &cr.excused)
	codec.Int(c, &cr.advanced)
	balance.CodeWithheld(c)
	cr.sources.Code(c)
}

// backing is a finding's bytes once the member's own record has been applied.
type backing struct {
	// claimed is less than the finding's only when the totals have saturated.
	claimed, now, released int64
	capped                 bool
}

// back applies the cap on free downloads, and updates what is unbacked and excused.
func (r *Record) back(f *evidence.Finding) backing {
	cr := &r.credit
	b := backing{claimed: max(0, min(f.Claimed, r.Claimed-r.Judged))}
	b.now, b.released = max(0, min(f.Backed, b.claimed)), max(0, min(f.Released, cr.unbacked))
	var capped int64
	for _, part := range f.Free {
		if cr.sources.Add(part.Member, ruling.KeyOf(f.InfoHash, 0)) > freeSwarmsMax {
			capped = model.Add(capped, max(0, part.Bytes))
		}
	}
	fromNow := min(capped, b.now)
	fromReleased := min(capped-fromNow, b.released)
	b.now, b.released, b.capped = b.now-fromNow, b.released-fromReleased, fromNow > 0

	cr.unbacked += b.claimed - b.now - b.released
	cr.dismissed = min(cr.dismissed, cr.unbacked)
	cr.excused = model.Add(cr.excused+min(0, max(f.Excused, -cr.excused)), max(0, f.Excused))
	cr.excused = min(model.Add(cr.excused, fromNow+fromReleased), cr.unbacked)
	// Bytes that were advanced are not paid again when their backing arrives.
	repaid := min(b.released, max(0, cr.advanced-cr.excused))
	cr.advanced, b.released = cr.advanced-repaid, b.released-repaid
	return b
}

// advance returns how many excused bytes may be credited now, up to most, and records them.
//
// Crashes and outages leave honest uploads with no download to back them, but so
// does an accomplice who pretends to crash. So such bytes are paid only up to a
// share of the member's backed ones, which bounds what that trick can gain.
func (r *Record) advance(most int64) int64 {
	cr := &r.credit
	allowance := model.Scale(r.Judged-cr.unbacked, allowancePercent, 100)
	bytes := max(0, min(most, min(cr.excused, allowance)-cr.advanced))
	cr.advanced += bytes
	return bytes
}
