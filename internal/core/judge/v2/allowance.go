package v2

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	allowancePeriodMs = 30 * model.DayMs
	// advanceBucketMs is derived: it bounds allowance.recent to eleven entries.
	advanceBucketMs = allowancePeriodMs / 10
)

// allowance pays for uploads that no download backs for an innocent reason, such as a
// leecher's crash or duplicate blocks. An accomplice can feign either, so model.Allowance bounds it.
type allowance struct {
	// earned is the bytes that this version found backed, and spent what it has advanced.
	earned, spent int64
	// recent holds the advances of the last period, oldest first.
	recent []advance
}

// advance sums what was paid in one bucket of time. All of it counts as paid at atMs,
// the time of the last payment, which errs toward paying less.
type advance struct{ atMs, bytes int64 }

func (a *allowance) code(c *codec.Coder, judged int64) {
	codec.Near(c, &a.earned, judged)
	codec.Int(c, &a.spent)
	codec.SliceOf(c, &a.recent, func(c *codec.Coder, v *advance) {
		codec.Int(c, &v.atMs)
		codec.Int(c, &v.bytes)
	})
}

// spend returns how much of wanted can be paid now, and records it.
func (a *allowance) spend(wanted int64, limit model.Allowance, nowMs int64) int64 {
	for len(a.recent) > 0 && nowMs-a.recent[0].atMs > allowancePeriodMs {
		a.recent = a.recent[1:]
	}
	left := limit.Bytes
	for _, paid := range a.recent {
		left -= paid.bytes
	}
	bytes := within(wanted, min(left, limit.EarnedBy(a.earned)-a.spent))
	if bytes == 0 {
		return 0
	}
	a.spent += bytes
	newest, kept := advance{nowMs, bytes}, a.recent
	if last := len(kept) - 1; last >= 0 && kept[last].atMs/advanceBucketMs >= nowMs/advanceBucketMs {
		newest, kept = advance{max(nowMs, kept[last].atMs), bytes + kept[last].bytes}, kept[:last]
	}
	a.recent = append(slices.Clip(kept), newest)
	return bytes
}

// refund takes back advances whose downloads were reported after all. The member is not
// paid for those a second time, so its gain in any period stays within the limit.
func (a *allowance) refund(bytes int64) {
	bytes = min(bytes, a.spent) // version 1's advances were not from this allowance
	a.spent -= bytes
	for bytes > 0 && len(a.recent) > 0 {
		last := len(a.recent) - 1
		newest := a.recent[last]
		a.recent = a.recent[:last:last]
		if newest.bytes > bytes {
			a.recent = append(a.recent, advance{newest.atMs, newest.bytes - bytes})
		}
		bytes -= newest.bytes
	}
}
