package roster

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	tripMsMax = 10_000
	// A round trip has changed once it differs by a quarter, and by tripNoiseMs. Both are
	// chosen above the jitter of a link's fastest trip, so that leaders stay put.
	tripNoiseShare = 4
	tripNoiseMs    = 3
)

// Distances holds the round trip between pairs of zones, in milliseconds. Its keys come from ZonePair.
type Distances map[string]int

// ZonePair names two zones, in either order.
func ZonePair(a, b string) string { return min(a, b) + " " + max(a, b) }

// Code implements codec.Value.
func (d *Distances) Code(c *codec.Coder) {
	codec.Map(c, (*map[string]int)(d), codec.String[string], codec.Int[int])
}

// TripMs returns the recorded round trip between two nodes' zones. It is zero within a zone, and until it is measured.
func (p *Plan) TripMs(a, b NodeID) int {
	if len(p.distances) == 0 {
		return 0
	}
	return p.distances[ZonePair(p.ZoneOf(a), p.ZoneOf(b))]
}

// Outdated reports whether a measurement differs from the recorded round trip by more than noise.
func (p *Plan) Outdated(pair string, measuredMs int) bool {
	shorter, longer := min(p.distances[pair], measuredMs), max(p.distances[pair], min(measuredMs, tripMsMax))
	return longer-shorter >= max(shorter/tripNoiseShare, tripNoiseMs)
}

// SetDistances records round trips, and keeps those of the other pairs. The roster's
// leader sends it once there are zones, and so from feature level 4 on.
var SetDistances = fsm.Command(184, func(m *StateMachine, _ fsm.Stamp, measured *Distances) (codec.Empty, error) {
	return codec.Empty{}, m.edit(func(p *Plan) error {
		all, zones := Distances{}, p.Zones()
		maps.Copy(all, p.distances)
		maps.Copy(all, *measured)
		p.distances = Distances{}
		for i, zone := range zones {
			for _, other := range zones[:i] {
				if pair := ZonePair(zone, other); all[pair] > 0 {
					p.distances[pair] = min(all[pair], tripMsMax)
				}
			}
		}
		return nil
	})
})

// placesAlike reports whether two plans give place the same nodes and settings.
func (p *Plan) placesAlike(other *Plan) bool {
	return slices.Equal(p.Nodes, other.Nodes) && p.Voters() == other.Voters() && maps.Equal(p.distances, other.distances)
}
