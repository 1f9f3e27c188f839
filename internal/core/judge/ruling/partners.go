package ruling

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A member is linked to another that shares the blame for at least partnerSwarmsMin
// of its gaps, and for one in partnerOneIn. Lone fakers also meet in popular swarms.
const partnerSwarmsMin, partnerOneIn = 3, 4

// Gaps holds the swarms whose gaps were put down to a member, and who shared the blame.
type Gaps struct {
	partners Counts
	blamed   Keys
}

// Code implements codec.Value.
func (g *Gaps) Code(c *codec.Coder) {
	g.partners.Code(c)
	g.blamed.Code(c)
}

// Observe adds a finding's partners.
func (g *Gaps) Observe(f *evidence.Finding) {
	for _, partner := range f.Partners {
		if partner == f.Member {
			g.blamed.Add(KeyOf(f.InfoHash, 0))
		} else {
			g.partners.Add(partner, KeyOf(f.InfoHash, 0))
		}
	}
}

// Swarms returns in how many swarms the member was blamed lately.
func (g *Gaps) Swarms() int { return len(g.blamed) }

// Partners lists, in rising order, members whom the same gaps have followed from swarm to swarm.
func (g *Gaps) Partners() []model.MemberID {
	var partners []model.MemberID
	for _, n := range g.partners {
		if n.swarms >= max(partnerSwarmsMin, int64(len(g.blamed))/partnerOneIn) {
			partners = append(partners, n.member)
		}
	}
	slices.Sort(partners)
	return partners
}
