package v2

import (
	"cmp"
	"slices"
	"sort"

	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A swarm's gap tells a little against everyone present, since cheats come in groups. That piles up on members who join
// every release, even if different cheats come to each. A ring's gap is its members' own, and they attend alike. So from
// level 6 a member is spared if those who attend far less often claim enough to make up the gap. See journal/regulars.md.

// strangerOneIn is chosen: a member's strangers have been in at most one crowd, or one for so many of its own.
const strangerOneIn = 4

// crowds returns in how many crowds the member has lately uploaded.
func (e *entry) crowds() exact.Fixed {
	return e.prior.MemberBelief.GapSwarms.Plus(e.prior.MemberBelief.CleanSwarms)
}

// spareRegulars marks the claims of such members. A gap with a known cause is no stranger's doing, and everyone attends a storm.
func (s *scorer) spareRegulars(a *assessment) {
	known := a.Gap.Excuse + a.Gap.Tolerance() + float64(2*a.Gap.Timing) + float64(a.sources.refuted*a.unweighed)
	if !s.in.Policy.Follows(model.StrangersGaps) || a.Gap.Bytes <= known || a.period.storm != nil || len(a.entries) < crowdMin {
		return
	}
	order := make([]*entry, len(a.entries))
	for i := range order {
		order[i] = &a.entries[i]
	}
	slices.SortStableFunc(order, func(a, b *entry) int { return cmp.Compare(a.crowds(), b.crowds()) })
	claimed := make([]float64, len(order)+1) // by the first so many
	for i, e := range order {
		claimed[i+1] = claimed[i] + e.reached(a.period)
	}
	for i := range a.entries {
		crowds := a.entries[i].crowds()
		strangers := sort.Search(len(order), func(j int) bool { return order[j].crowds() > max(exact.One, crowds/strangerOneIn) })
		a.Claims[i].Spared = crowds > exact.One && claimed[strangers] >= a.Gap.Bytes
	}
}
