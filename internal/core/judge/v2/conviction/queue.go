package conviction

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// waitingMax bounds the results that wait for an earlier number. It is chosen above what
// the planner's trials of one member leave there while they wait out a deadline.
const waitingMax = 1024

// queue puts a member's trials back into the order of their numbers.
type queue struct {
	judged  uint64   // the number of the last trial that has left
	waiting []queued // in order of number
}

type queued struct {
	evidence.Trial
	swarm       model.InfoHash
	passkeyUse  PasskeyUse
	arrivedAtMs int64
}

func (t *queued) Code(c *codec.Coder) {
	t.Trial.Code(c)
	t.swarm.Code(c)
	t.passkeyUse.Code(c)
	codec.Near(c, &t.arrivedAtMs, t.ToMs)
}

// enqueue ignores a repeat, and a trial that was given up for missing.
func (q *queue) enqueue(t *evidence.Trial, swarm model.InfoHash, passkeyUse PasskeyUse, nowMs int64) {
	i, repeat := slices.BinarySearchFunc(q.waiting, t.Number, func(w queued, number uint64) int { return cmp.Compare(w.Number, number) })
	if !repeat && t.Number > q.judged {
		q.waiting = slices.Insert(slices.Clip(q.waiting), i, queued{*t, swarm, passkeyUse, nowMs})
	}
}

// dequeue returns the next trial, if its turn has come, and how many numbers before it are
// given up for missing.
func (q *queue) dequeue(policy *model.Policy, nowMs int64) (next queued, lost uint64, ok bool) {
	if len(q.waiting) == 0 {
		return queued{}, 0, false
	}
	next = q.waiting[0]
	lost = next.Number - q.judged - 1
	if lost > 0 && len(q.waiting) <= waitingMax && nowMs-next.arrivedAtMs < timeoutMs(policy) {
		return queued{}, 0, false
	}
	q.judged, q.waiting = next.Number, q.waiting[1:]
	return next, lost, true
}

// timeoutMs is how long a result waits for those with lower numbers, each of which was assigned
// before it arrived (derived). Such a trial takes up to an interval to open and two to run, and
// its window must then end, fall due and reach its deadline. A number stays without a result
// only if the planner failed between numbering a trial and assigning it.
func timeoutMs(policy *model.Policy) int64 {
	return 3*policy.TrialIntervalMs() + 2*policy.GraceMs() + policy.WindowMs + policy.DueAfterMs() + policy.DeadlineAfterMs()
}
