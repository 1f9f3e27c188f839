package pipeline

import (
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Flagged returns the accounts of a member shard that are not in good standing.
func Flagged(caller fsm.Caller, shard fsm.Group) ([]ledger.Account, error) {
	return ledger.ReadPages(func(from uint64) (ledger.AccountPage, error) {
		return ledger.ListMembers.Call(caller, shard, &ledger.ListRequest{From: from, Flagged: true})
	})
}

// RecentConvictions returns the accounts' convictions of the last day, which count towards the directory's limit.
func RecentConvictions(accounts []ledger.Account, nowMs int64) (recent directory.Convictions) {
	for i := range accounts {
		if a := &accounts[i]; a.Standing == judge.Convicted && a.ConvictedAtMs > nowMs-model.DayMs {
			recent = append(recent, directory.Conviction{Member: a.Member, AtMs: a.ConvictedAtMs})
		}
	}
	return recent
}
