package roster

import "github.com/lanternhold/lanternhold/internal/core/codec"

// sections lists what a plan has gained since feature level 3. All are empty until the
// operator gives a node a zone or asks for five replicas or a split, which takes level 4.
func (p *Plan) sections() []codec.Section {
	return []codec.Section{
		{Number: 1, Empty: len(p.Zones()) == 0, Code: func(c *codec.Coder) {
			for i := range p.Nodes {
				codec.String(c, &p.Nodes[i].Zone)
			}
		}},
		{Number: 2, Empty: p.Voters() == VotersMin, Code: func(c *codec.Coder) {
			if p.replicas.Code(c); p.replicas.Check() != nil {
				c.Fail("roster of %d replicas", p.replicas)
			}
		}},
		{Number: 3, Empty: len(p.distances) == 0, Code: p.distances.Code},
		{Number: 4, Empty: p.WantedShards == 0, Code: p.WantedShards.Code},
	}
}
