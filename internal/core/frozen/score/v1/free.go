package v1

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// freeSourcesMax is how many members' free downloads an accounting period tells apart. A
// larger crowd is taken for real.
const freeSourcesMax = 12

// noteFree notes the part of a download's backing that its claimant was not charged for.
func (w *window) noteFree(claim *evidence.Claim, backing int64) {
	free := backing - model.Scale(claim.Downloaded, int64(claim.DownPercent), 100)
	if free > backing/4 && w.prior(claim.Member).Possession != evidence.PossessionProved {
		w.scorerState.Open.noteFree(evidence.Part{Member: claim.Member, Bytes: free})
	}
}

// inheritFree gives the next accounting period its share of a closing one's free downloads.
func (ch *accountingPeriod) inheritFree(done *accountingPeriod, share float64) {
	for _, part := range done.Free {
		if bytes := exact.Amount(float64(part.Bytes) * min(1, share)); bytes > part.Bytes/4 {
			ch.Free = append(ch.Free, evidence.Part{Member: part.Member, Bytes: bytes})
		}
	}
}

func (ch *accountingPeriod) noteFree(part evidence.Part) {
	i := slices.IndexFunc(ch.Free, func(known evidence.Part) bool { return known.Member == part.Member })
	switch {
	case i >= 0 && !ch.Crowded:
		ch.Free[i].Bytes = model.Add(ch.Free[i].Bytes, part.Bytes)
	case len(ch.Free) < freeSourcesMax && !ch.Crowded:
		ch.Free = append(ch.Free, part)
	default:
		ch.Free, ch.Crowded = nil, true
	}
}

// freeParts returns how much of a payment rests on each member's free downloads.
func (ch *accountingPeriod) freeParts(paid int64, received float64) []evidence.Part {
	var parts []evidence.Part
	var total float64
	for _, part := range ch.Free {
		total += float64(part.Bytes)
	}
	for _, part := range ch.Free {
		parts = append(parts, evidence.Part{Member: part.Member, Bytes: exact.Amount(float64(paid) * float64(part.Bytes) / max(total, received))})
	}
	return parts
}
