package canary

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// unseenMin is how many downloads that no canary saw put a member on the list. Fewer are common among honest members.
const unseenMin = 3

// Ghost sums up one member's hidden downloads.
type Ghost struct {
	Member  model.MemberID `json:"member"`
	Denied  int            `json:"denied" help:"Torrents in which a later announce did not admit what canaries saw."`
	Leaked  int            `json:"leaked" help:"Torrents in which another address downloaded with its peer list."`
	Doubted int            `json:"doubted" help:"Other torrents in which canaries saw more than it reported."`
	Unseen  int            `json:"unseen" help:"Torrents in which it called no canary, and what it did not report fits a gap."`
	Charged int64          `json:"charged" help:"Before multipliers."`
	Open    int64          `json:"open" help:"What staff can charge."`
}

// weight ranks the list. Its factors are chosen, by how seldom an honest member shows each pattern.
func (g *Ghost) weight() int { return 8*g.Denied + 4*g.Leaked + 2*g.Doubted + g.Unseen }

// Rank returns the members of some cases, the likeliest ghost first.
func Rank(cases []Case) []Ghost {
	byMember := map[model.MemberID]Ghost{}
	for _, k := range cases {
		g := byMember[k.Member]
		switch {
		case k.Dismissed && k.Charged == 0:
			continue
		case k.Pattern == Denied:
			g.Denied++
		case k.Pattern == Leaked:
			g.Leaked++
		case k.Pattern == Unseen:
			g.Unseen++
		default:
			g.Doubted++
		}
		g.Member, g.Charged, g.Open = k.Member, model.Add(g.Charged, k.Charged), model.Add(g.Open, k.Open)
		byMember[k.Member] = g
	}
	maps.DeleteFunc(byMember, func(_ model.MemberID, g Ghost) bool { return g.Charged|g.Open == 0 && g.Unseen < unseenMin })
	return slices.SortedFunc(maps.Values(byMember), func(a, b Ghost) int {
		return cmp.Or(b.weight()-a.weight(), cmp.Compare(model.Add(b.Charged, b.Open), model.Add(a.Charged, a.Open)), cmp.Compare(a.Member, b.Member))
	})
}
