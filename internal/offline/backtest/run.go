package backtest

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// Result is where one member ends up.
type Result struct {
	Member         model.MemberID `json:"member"`
	Standing       judge.Standing `json:"standing"`
	Claimed        int64          `json:"claimed"`
	Credited       int64          `json:"credited"`
	Held           int64          `json:"held"`
	Pending        int64          `json:"pending"` // the part of Held that waits for its verdict
	Forfeited      int64          `json:"forfeited"`
	GuiltyVerdicts int64          `json:"guilty_verdicts"`
	ConvictedAtMs  int64          `json:"convicted_at,omitempty"`
	Downloaded     int64          `json:"downloaded"`
	// Reason explains a standing other than good.
	Reason string `json:"reason,omitempty"`
}

// Run backtests a whole trace. A bad line ends it with a *trace.Error.
func Run(ctx context.Context, text io.Reader, options Options) ([]Result, error) {
	const linesPerCheck = 4096
	e, err := New(options)
	if err != nil {
		return nil, err
	}
	gaps := silences{intervalMs: options.IntervalMs}
	var notedMs int64
	policy := new(e.directory.Policy())
	for line, err := range withMachinesApart(withHindsight(trace.Lines(text), policy.GraceMs()), policy) {
		if err == nil && line.Number%linesPerCheck == 0 {
			err = ctx.Err()
		}
		if err == nil && options.BeforeLine != nil {
			err = options.BeforeLine(e, line)
		}
		if err == nil {
			err = gaps.feedOutageBefore(line, e)
		}
		if err == nil {
			err = e.Feed(line)
		}
		// A trace has no lines for the planner's rounds. Witnesses are taken to be at work for as long as it goes on.
		if err == nil && (line.Type == trace.TypeAssignment || e.NowMs() >= notedMs+options.IntervalMs) {
			notedMs, err = e.NowMs(), e.noteWitnesses()
		}
		if err != nil {
			return nil, err
		}
	}
	results, err := e.Finish()
	if err == nil && len(results) == 0 {
		err = errors.New("the trace declares no member; is it empty?")
	}
	return results, err
}

// Finish lets every deadline pass, and returns each declared member's result in order of id.
func (e *Engine) Finish() ([]Result, error) {
	if err := e.drain(); err != nil {
		return nil, err
	}
	policy := e.directory.Policy()
	var results []Result
	for {
		page := directory.Page{After: uint64(len(results)), Limit: directory.PageRowsMax}
		members, err := directory.ListMembers.Call(&e.host, fsm.Directory, &page)
		if err != nil || len(members) == 0 {
			slices.SortFunc(results, func(a, b Result) int { return cmp.Compare(a.Member, b.Member) })
			return results, err
		}
		for _, member := range members {
			account, err := ledger.GetMember.Call(&e.host, e.layout.MemberGroup(member.ID), &member.ID)
			if err != nil {
				return nil, err
			}
			results = append(results, resultOf(member.ID, &account, &policy))
		}
	}
}

func resultOf(member model.MemberID, a *ledger.Account, policy *model.Policy) Result {
	result := Result{
		Member: member, Standing: a.Standing, Claimed: a.Claimed, Credited: a.Credited, Held: a.Held(), Forfeited: a.Forfeited,
		GuiltyVerdicts: a.GuiltyVerdicts, ConvictedAtMs: a.ConvictedAtMs, Downloaded: a.Downloaded, Pending: a.Pending(),
	}
	if a.Standing != judge.Good {
		result.Reason = a.Reason(policy)
	}
	return result
}
