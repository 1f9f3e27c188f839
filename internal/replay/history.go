package replay

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// eachPage visits every member shard's history, one shard after another.
func (r *Run) eachPage(ctx context.Context, visit func(*ledger.HistoryPage) error) error {
	layout, err := r.layout(ctx)
	if err != nil {
		return err
	}
	for shard := range uint16(layout.MemberShards) {
		for page, err := range api.HistoryPages(ctx, r.Client, api.HistoryRequest{Shard: shard}) {
			if err == nil {
				err = visit(page)
			}
			if err != nil {
				return fmt.Errorf("member shard %d: %w", shard, err)
			}
		}
	}
	return nil
}

// TryPolicy returns how many members have a history, and those whose outcome a change of the policy would have changed.
func (r *Run) TryPolicy(ctx context.Context, change func(model.Policy) model.Policy) (members int, _ []ledger.ChangedOutcome, _ error) {
	trial := ledger.PolicyTrial{Change: change}
	err := r.eachPage(ctx, trial.Add)
	slices.SortFunc(trial.Changed, func(a, b ledger.ChangedOutcome) int { return cmp.Compare(a.Member, b.Member) })
	return trial.Members, trial.Changed, err
}

// WriteVerdicts writes every final verdict as a line of JSON. Each member's come together, oldest first.
func (r *Run) WriteVerdicts(ctx context.Context, w io.Writer) error {
	type line struct {
		Member model.MemberID `json:"member"`
		api.Verdict
	}
	lines := json.NewEncoder(w)
	return r.eachPage(ctx, func(page *ledger.HistoryPage) (err error) {
		for i := 0; i < len(page.Steps) && err == nil; i++ {
			if step := &page.Steps[i]; step.Outcome.HasVerdict {
				err = lines.Encode(line{step.Member, api.VerdictOf(step)})
			}
		}
		return err
	})
}
