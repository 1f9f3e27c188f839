package ruling

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/robust"
)

// Tally counts how one machine's reports compare with the other machines'.
type Tally struct {
	Host model.HostID `json:"machine"`
	// Samples counts its reports on members whom other machines have also met,
	// and Contrary those that said the opposite of them.
	Samples  int64 `json:"samples"`
	Contrary int64 `json:"contrary"`
}

// Code implements codec.Value.
func (t *Tally) Code(c *codec.Coder) {
	codec.Uint(c, &t.Host)
	codec.Int(c, &t.Samples)
	codec.Int(c, &t.Contrary)
}

// Tallies holds one Tally for each machine, in rising order.
type Tallies []Tally

// Code implements codec.Value.
func (t *Tallies) Code(c *codec.Coder) { codec.Slice(c, (*[]Tally)(t)) }

// Merge adds another shard's counts.
func (t *Tallies) Merge(other Tallies) {
	for _, tally := range other {
		i, found := slices.BinarySearchFunc(*t, tally, func(a, b Tally) int { return cmp.Compare(a.Host, b.Host) })
		if !found {
			*t = slices.Insert(*t, i, Tally{Host: tally.Host})
		}
		(*t)[i].Samples += tally.Samples
		(*t)[i].Contrary += tally.Contrary
	}
}

// Disagreeing lists the machines that contradict the others far more often than
// the median machine does: by a twentieth of their samples, and by four standard errors.
func (t Tallies) Disagreeing() []model.HostID {
	const samplesMin, marginMin, errorsMin = 10, 0.05, 4
	var hosts []model.HostID
	for _, tally := range t {
		var rates []float64
		for _, other := range t {
			if other.Host != tally.Host && other.Samples >= samplesMin {
				rates = append(rates, float64(other.Contrary)/float64(other.Samples))
			}
		}
		if tally.Samples < samplesMin {
			continue
		}
		usual, samples := robust.Sort(rates).Median(), float64(tally.Samples)
		margin := float64(tally.Contrary)/samples - usual
		if margin > marginMin && margin > errorsMin*math.Sqrt(max(usual, 0.05)/samples) {
			hosts = append(hosts, tally.Host)
		}
	}
	return hosts
}
