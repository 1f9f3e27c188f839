package replica

import (
	"maps"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	surveyInterval = time.Second
	// surveysToSettle is how many in a row must find a distance changed. It is chosen so that a short
	// detour moves no leader. A node that is slow enough to hurt is found sick sooner.
	surveysToSettle = 10
)

// survey is what the roster's leader has seen of the zones, and has yet to tell the roster.
type survey struct {
	nextAt time.Duration
	// outdated counts the surveys in a row that disagreed with the plan, for each pair of zones.
	outdated map[string]int
}

// tripsMs returns the round trip without any queueing to each node of another zone.
func (h *Host) tripsMs() map[roster.NodeID]int {
	trips := map[roster.NodeID]int{}
	for _, p := range h.peers {
		elsewhere := h.plan.ZoneOf(p.id) != "" && !h.plan.SameZone(p.id, h.config.Self)
		if trip := h.health.Link(p.id).Distance; elsewhere && trip > 0 && h.reachable(p.id) {
			trips[p.id] = int(trip.Milliseconds())
		}
	}
	return trips
}

// measureZones takes the fastest link between each two zones, so one slow node does not make its zone far.
func (h *Host) measureZones() roster.Distances {
	measured := roster.Distances{}
	for _, node := range h.plan.Nodes {
		if node.Zone == "" || !h.reachable(node.ID) {
			continue
		}
		for other, tripMs := range h.nodeHeartbeatOf(node.ID).info.TripsMs {
			zone := h.plan.ZoneOf(other)
			if zone == "" || zone == node.Zone {
				continue // That node has another version of the plan.
			}
			pair := roster.ZonePair(node.Zone, zone)
			if least, known := measured[pair]; !known || tripMs < least {
				measured[pair] = tripMs
			}
		}
	}
	return measured
}

func (h *Host) maybeRecordDistances() {
	s := &h.survey
	if h.awake < s.nextAt {
		return
	}
	before := s.outdated
	s.nextAt, s.outdated = h.awake+surveyInterval, map[string]int{}
	if !h.Leads(fsm.Roster) {
		return
	}
	measured, settled := h.measureZones(), false
	maps.DeleteFunc(measured, func(pair string, tripMs int) bool { return !h.plan.Outdated(pair, tripMs) })
	for pair := range measured {
		s.outdated[pair] = before[pair] + 1
		settled = settled || s.outdated[pair] >= surveysToSettle
	}
	if settled {
		// Pairs that changed at about the same time go together. If it fails, the next surveys find them again.
		maps.DeleteFunc(measured, func(pair string, _ int) bool { return s.outdated[pair] < surveysToSettle/2 })
		clear(s.outdated)
		h.env.Logger.Info("placing leaders anew", "round_trips_ms", measured)
		h.Submit(fsm.Roster, Command, roster.SetDistances.Encode(&measured), func([]byte, error) {})
	}
}
