package sealing

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// overloadsMax bounds the overloads that a shard remembers. Past it the two oldest become one.
const overloadsMax = 256

// NoteOverload implements the operation of that name.
func (s *Sealer) NoteOverload(at fsm.Stamp, period *model.Period) (codec.Empty, error) {
	if noted := pastPart(*period, at); noted.FromMs < noted.ToMs {
		s.overloads = s.recent(s.overloads).with(noted)
	}
	return codec.Empty{}, nil
}

// pastPart allows for a node whose clock is wrong.
func pastPart(p model.Period, at fsm.Stamp) model.Period {
	return model.Period{FromMs: max(0, p.FromMs), ToMs: min(p.ToMs, at.AtMs)}
}

// recent returns those that a claim can still span.
func (s *Sealer) recent(o overloads) overloads { return o.after(s.Clock.Ago(2 * s.Policy.HorizonMs())) }

// overloads are disjoint, and oldest first. The list is never changed in place.
type overloads []model.Period

func (o *overloads) Code(c *codec.Coder) { codec.Slice(c, (*[]model.Period)(o)) }

// after returns those that ended after a time.
func (o overloads) after(atMs int64) overloads {
	first := len(o)
	for first > 0 && o[first-1].ToMs > atMs {
		first--
	}
	return o[first:]
}

func (o overloads) with(added model.Period) (merged overloads) {
	for _, known := range o {
		if known.ToMs < added.FromMs || known.FromMs > added.ToMs {
			merged = append(merged, known)
		} else {
			added = model.Period{FromMs: min(known.FromMs, added.FromMs), ToMs: max(known.ToMs, added.ToMs)}
		}
	}
	merged = append(merged, added)
	slices.SortFunc(merged, func(a, b model.Period) int { return cmp.Compare(a.FromMs, b.FromMs) })
	if len(merged) > overloadsMax {
		merged[1].FromMs = merged[0].FromMs
		return merged[1:]
	}
	return merged
}

// noteOverloads sets a window's Overloads and LoneRefusals.
func (s *Sealer) noteOverloads(in *window.Draft) {
	sinceMs := in.SinceMs - s.Policy.DueAfterMs()
	all, refused := s.overloads.after(sinceMs), s.shortages.refused[BucketOf(in.InfoHash)]
	shortages := s.shortages.through(refused.LatestMs).after(sinceMs)
	if refused.Only != 0 && len(shortages) > 0 {
		in.LoneRefusals, in.RefusedMember, shortages = s.untilDueAgain(shortages), refused.Only, nil
	}
	for _, shortage := range shortages {
		all = all.with(shortage)
	}
	in.Overloads = s.untilDueAgain(all)
}

// untilDueAgain has each overload last until all refused clients are due again, since a download that began meanwhile counts only from then.
func (s *Sealer) untilDueAgain(all overloads) (times []model.Period) {
	for _, overload := range all {
		times = append(times, model.Period{FromMs: overload.FromMs, ToMs: s.Clock.After(overload.ToMs, s.Policy.DueAfterMs())})
	}
	return times
}
