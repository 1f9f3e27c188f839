package ledger

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// LostUntil is for an offline backup whose archive lacks its start. For each member that has lost steps, it returns a time
// by which it had taken them all. That is math.MaxInt64 if the archive has none of the member's.
func (s *Shard) LostUntil(history fsm.Archive) (map[model.MemberID]int64, error) {
	untilMs := map[model.MemberID]int64{}
	for i := range s.accounts.rows {
		if member := s.accounts.rows[i].member; s.Steps(member) > 0 {
			untilMs[member] = math.MaxInt64
		}
	}
	reader, seen := Shard{archive: history, state: s.state}, map[model.MemberID]bool{}
	err := reader.scanHistory(&HistoryRequest{Onward: true}, func(step *StoredStep) bool {
		switch {
		case seen[step.Member]:
		case step.Position.Steps() > 1:
			untilMs[step.Member] = step.AtMs
		default:
			delete(untilMs, step.Member)
		}
		seen[step.Member] = true
		return true
	})
	return untilMs, err
}
