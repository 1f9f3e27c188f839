package evaluate

import (
	"gonum.org/v1/gonum/stat"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// speedLimitBytesPerMs is 100 Mbit/s, above most home uplinks.
	speedLimitBytesPerMs = 12_500
	// meanLimitDeviations is how many standard deviations above the mean are too many.
	meanLimitDeviations = 3
	// shortestSpanMs keeps two announces a moment apart from looking infinitely fast.
	shortestSpanMs = 10_000
)

// speed is one member's upload in one window of one torrent.
type speed struct {
	member    model.MemberID
	bytes, ms int64
}

func (s speed) bytesPerMs() float64 { return float64(s.bytes) / float64(max(s.ms, shortestSpanMs)) }

// speedsIn returns the speed of each member that claims upload in a window.
func speedsIn(in *evidence.Inputs) []speed {
	var speeds []speed
	positions := map[model.MemberID]int{}
	for i := range in.Claims {
		claim := &in.Claims[i]
		if claim.Uploaded == 0 {
			continue
		}
		position, known := positions[claim.Member]
		if !known {
			position, positions[claim.Member] = len(speeds), len(speeds)
			speeds = append(speeds, speed{member: claim.Member})
		}
		speeds[position].bytes = model.Add(speeds[position].bytes, claim.Uploaded)
		speeds[position].ms += claim.LengthMs()
	}
	return speeds
}

// applySimpleRules judges a window as trackers commonly do. A member over
// the limit is convicted, and earns nothing from then on.
func applySimpleRules(speeds []speed, atMs int64, member func(model.MemberID) *Member) {
	rates := make([]float64, len(speeds))
	for i, s := range speeds {
		rates[i] = s.bytesPerMs()
	}
	mean, deviation := stat.MeanStdDev(rates, nil)
	for i, s := range speeds {
		m := member(s.member)
		m.By[SpeedRule].apply(s.bytes, rates[i]/speedLimitBytesPerMs, atMs)
		var distance float64
		if deviation > 0 {
			distance = (rates[i] - mean) / deviation
		}
		m.By[MeanRule].apply(s.bytes, distance/meanLimitDeviations, atMs)
	}
}

// apply takes a claim whose statistic is given as a multiple of the rule's limit.
func (r *Result) apply(bytes int64, statistic float64, atMs int64) {
	r.Score = max(r.Score, statistic)
	switch {
	case r.Standing == judge.Convicted:
	case statistic > 1:
		r.Standing, r.ConvictedAtMs = judge.Convicted, atMs
	default:
		r.Credited = model.Add(r.Credited, bytes)
	}
}
