package replica

import "time"

// Distance returns the longest among the links' fastest round trips of the last seconds.
func (h *Host) Distance() (farthest time.Duration) {
	for _, p := range h.peers {
		farthest = max(farthest, p.meter.fastest(meterSeconds))
	}
	return farthest
}
