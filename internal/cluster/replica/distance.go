package replica

import "time"

// Distance returns the longest among the links' fastest round trips of the last seconds.
func (h *Host) Distance() (farthest time.Duration) {
	for _, p := range h.peers {
		farthest = max(farthest, p.meter.fastest(meterSeconds))
	}
	return farthest
}

// NearestTrip returns the shortest among the links' latest round trips. A probe that is still
// unanswered counts with its wait so far.
func (h *Host) NearestTrip() (nearest time.Duration) {
	for i, p := range h.peers {
		if trip := max(p.meter.latest, h.now.Elapsed-p.meter.answeredAt-h.probeInterval()); i == 0 || trip < nearest {
			nearest = trip
		}
	}
	return nearest
}
