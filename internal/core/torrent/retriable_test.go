package torrent_test

import "github.com/lanternhold/lanternhold/internal/core/model"

// retriable sums the runs at the first URL that the next run's stopped can hold, if that comes within a patience of its start.
// In the twin that stopped is a retry, and the start is of a tier that has replaced its tier.
func retriable(requests []request) (sum totals) {
	const patienceMs = 125_000
	var ended totals
	var startMs int64
	for _, q := range requests {
		counter := totals{uploaded: q.Uploaded, downloaded: q.Downloaded}
		switch {
		case q.URL != requests[0].URL:
		case q.Event == model.EventStopped:
			if startMs != 0 && q.atMs-startMs <= patienceMs && !ended.exceeds(counter) {
				sum = sum.plus(ended)
			}
			ended, startMs = counter, 0
		case startMs == 0:
			startMs = q.atMs
		}
	}
	return sum
}
