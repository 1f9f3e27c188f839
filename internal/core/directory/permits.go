package directory

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// MemberIDs is a list of members.
type MemberIDs = codec.List[model.MemberID, *model.MemberID]

// PermitConvictions returns those of the members that may be convicted within the limit. Each permit counts towards
// that for a day, or until convictions are resumed. Asking again for a member takes no second one.
var PermitConvictions = fsm.Command(186, func(d *Directory, at fsm.Stamp, members *MemberIDs) (permitted MemberIDs, _ error) {
	d.permits = slices.DeleteFunc(d.permits, func(p Conviction) bool { return at.AtMs-p.AtMs >= model.DayMs })
	for _, member := range *members {
		switch {
		case d.policy.ConvictionsPaused:
			continue
		case d.hasPermit(member):
		case int64(len(d.permits)) >= d.settings.SpikeConvictions:
			continue
		default:
			d.permits = append(d.permits, Conviction{member, at.AtMs})
		}
		permitted = append(permitted, member)
	}
	return permitted, nil
}).Since(model.Level3)

// Conviction is a member and when it was convicted.
type Conviction struct {
	Member model.MemberID
	AtMs   int64
}

// Code implements codec.Value.
func (v *Conviction) Code(c *codec.Coder) {
	v.Member.Code(c)
	codec.Int(c, &v.AtMs)
}

// Convictions is a list of them.
type Convictions = codec.List[Conviction, *Conviction]

// CountConvictions gives permits to convictions that were made below level 3, so that they count towards the limit.
var CountConvictions = fsm.Command(187, func(d *Directory, _ fsm.Stamp, convictions *Convictions) (codec.Empty, error) {
	d.permits = append(d.permits, d.unpermitted(*convictions)...)
	return codec.Empty{}, nil
}).Since(model.Level3)

// Unpermitted returns those of the convictions since the last resumption that have no permit in the local copy.
func (d *Directory) Unpermitted(convictions Convictions) Convictions {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.unpermitted(convictions)
}

func (s *state) unpermitted(convictions Convictions) Convictions {
	return slices.DeleteFunc(slices.Clone(convictions), func(v Conviction) bool { return v.AtMs <= s.settings.ResumedAtMs || s.hasPermit(v.Member) })
}

func (s *state) hasPermit(member model.MemberID) bool {
	return slices.ContainsFunc(s.permits, func(p Conviction) bool { return p.Member == member })
}

// PermitsBetween counts the local copy's permits that were issued after one time and by another.
func (d *Directory) PermitsBetween(afterMs, byMs int64) (count int64) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, p := range d.permits {
		if p.AtMs > afterMs && p.AtMs <= byMs {
			count++
		}
	}
	return count
}
