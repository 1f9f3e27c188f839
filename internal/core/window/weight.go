package window

import "github.com/lanternhold/lanternhold/internal/core/evidence"

// What finalizing costs, in claims: a window as such, and the bytes of carry that
// cost as much as one.
const (
	windowWeight              = 4
	scorerStateBytesPerWeight = 64
)

// Weight estimates the work of finalizing a window, in claims.
func Weight(in *evidence.Inputs) int64 { return weight(len(in.Claims)+len(in.Later), in.ScorerState) }

// Weight is what the function of that name would say of the next window, if it were sealed now.
func (q *windowQueue) Weight() int64 { return weight(q.claims.len(), q.scorerState) }

func weight(claims int, scorerState []byte) int64 {
	return int64(windowWeight + claims + len(scorerState)/scorerStateBytesPerWeight)
}
