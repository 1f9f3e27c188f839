package pipeline

import (
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// RecentConvictions returns the accounts' convictions of the last day, which count towards the directory's limit.
func RecentConvictions(accounts []ledger.Summary, nowMs int64) (recent directory.Convictions) {
	for i := range accounts {
		if a := &accounts[i]; a.Standing == judge.Convicted && a.ConvictedAtMs > nowMs-model.DayMs {
			recent = append(recent, directory.Conviction{Member: a.Member, AtMs: a.ConvictedAtMs})
		}
	}
	return recent
}
