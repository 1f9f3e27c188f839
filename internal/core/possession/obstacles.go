package possession

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// obstacles holds the times in which a member could not be asked, in order, and zero where there is none. Two suffice for
// the unsealed windows, since those that leave no room for a chance between them are joined. Joining more only denies chances.
type obstacles [2]model.Period

func (o *obstacles) any() bool { return o[0].ToMs != 0 }

func (o *obstacles) Code(c *codec.Coder) {
	o[0].Code(c)
	o[1].Code(c)
}

func joined(a, b model.Period) model.Period {
	return model.Period{FromMs: min(a.FromMs, b.FromMs), ToMs: max(a.ToMs, b.ToMs)}
}

func (o *obstacles) add(during model.Period, chanceMs int64) {
	switch {
	case !o.any():
		o[0] = during
	case during.FromMs-o[0].ToMs < chanceMs:
		o[0] = joined(o[0], during)
	case o[1].ToMs == 0:
		o[1] = during
	default:
		o[1] = joined(o[1], during)
	}
}

// firstChance returns the earliest time of a length, from fromMs on, that none of them touches.
func (o *obstacles) firstChance(fromMs, chanceMs int64) model.Period {
	for _, during := range o {
		if during.ToMs >= fromMs && during.FromMs < fromMs+chanceMs {
			fromMs = during.ToMs + 1
		}
	}
	return model.Period{FromMs: fromMs, ToMs: fromMs + chanceMs}
}

// forgetBefore drops those that ended before a time.
func (o *obstacles) forgetBefore(atMs int64) {
	for o.any() && o[0].ToMs < atMs {
		*o = obstacles{o[1]}
	}
}
