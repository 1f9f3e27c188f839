package proof

import "github.com/lanternhold/lanternhold/internal/core/model"

// numberWaitMs is how long lower counters wait for a missing seq.
func numberWaitMs(policy *model.Policy) int64 { return max(patienceMs, policy.IntervalMs/2) }

// claimWaitMs is how long a claim waits for the next announce.
func claimWaitMs(policy *model.Policy) int64 { return policy.IntervalMs * 9 / 8 }

// ShortestWaitMs is the least time for which any bytes are Waiting.
func ShortestWaitMs(policy *model.Policy) int64 {
	return min(numberWaitMs(policy), claimWaitMs(policy))
}

// Waiting returns the bytes that will count if no further request comes.
func (r *Record) Waiting() Pair {
	if r.numbers != nil {
		rise := r.numbers.Waiting()
		return Pair{rise.Uploaded, rise.Downloaded}
	}
	if r.series.count < 2 {
		return Pair{}
	}
	later := r.series
	later.resets = later.resets || r.ignoresAResume()
	return later.lapse(r.stampMs + 1).over(r.paid)
}

// Lapse counts those of the Waiting bytes that have waited for long enough. ago returns the time so long ago.
func (r *Record) Lapse(policy *model.Policy, ago func(ms int64) int64) {
	if r.numbers != nil {
		rise := r.numbers.Lapse(ago(numberWaitMs(policy)), r.stampMs)
		r.paid = r.paid.plus(Pair{rise.Uploaded, rise.Downloaded})
		r.facts[0].total = r.paid.higher(r.facts[0].total)
	}
	s, beforeMs := &r.series, ago(claimWaitMs(policy))
	s.resets = s.resets || r.ignoresAResume() && s.isQuietSince(beforeMs)
	r.paid = r.paid.higher(s.lapse(beforeMs))
}
