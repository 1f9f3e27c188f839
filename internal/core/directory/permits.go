package directory

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// permit lets a member's shard convict it. It counts towards the limit on convictions for a day, or until they are resumed.
type permit struct {
	member model.MemberID
	atMs   int64
}

func (p *permit) Code(c *codec.Coder) {
	p.member.Code(c)
	codec.Int(c, &p.atMs)
}

// MemberIDs is a list of members.
type MemberIDs = codec.List[model.MemberID, *model.MemberID]

// PermitConvictions returns those of the members that may be convicted within the limit. Asking again for one takes no second permit.
var PermitConvictions = fsm.Command(186, func(d *Directory, at fsm.Stamp, members *MemberIDs) (permitted MemberIDs, _ error) {
	d.permits = slices.DeleteFunc(d.permits, func(p permit) bool { return at.AtMs-p.atMs >= model.DayMs })
	for _, member := range *members {
		switch {
		case d.policy.ConvictionsPaused:
			continue
		case slices.ContainsFunc(d.permits, func(p permit) bool { return p.member == member }):
		case int64(len(d.permits)) >= d.settings.SpikeConvictions:
			continue
		default:
			d.permits = append(d.permits, permit{member, at.AtMs})
		}
		permitted = append(permitted, member)
	}
	return permitted, nil
}).Since(model.Level3)

// PermitsBetween counts the local copy's permits that were issued after one time and by another.
func (d *Directory) PermitsBetween(afterMs, byMs int64) (count int64) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, p := range d.permits {
		if p.atMs > afterMs && p.atMs <= byMs {
			count++
		}
	}
	return count
}
