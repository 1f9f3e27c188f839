package swarm

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/evaluate"
	"github.com/lanternhold/lanternhold/internal/offline/truth"
)

// Outcome is what the cluster has made of each member, beside the truth.
type Outcome struct {
	members []evaluate.Member
	// These are the honest members' bytes. What is held may yet be credited.
	honestHeld, honestForfeited atomic.Int64
}

// Compare reads the members' standing and credit from the cluster.
func Compare(ctx context.Context, api *client.Client, members []truth.Member) (*Outcome, error) {
	outcome := &Outcome{members: make([]evaluate.Member, len(members))}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(callsAtOnce)
	for i, m := range members {
		calls.Go(func() error {
			var result struct {
				Standing      judge.Standing `json:"standing"`
				Claimed       int64          `json:"claimed"`
				Credited      int64          `json:"credited"`
				Held          int64          `json:"held"`
				Forfeited     int64          `json:"forfeited"`
				ConvictedAtMs int64          `json:"convicted_at"`
			}
			if err := api.Member(ctx, m.Member, &result); err != nil {
				return fmt.Errorf("member %d: %w", m.Member, err)
			}
			outcome.members[i] = evaluate.Member{Member: m, Claimed: result.Claimed}
			outcome.members[i].By[evaluate.Product] = evaluate.Result{Standing: result.Standing, Credited: result.Credited, ConvictedAtMs: result.ConvictedAtMs}
			if m.Role == truth.Honest {
				outcome.honestHeld.Add(result.Held)
				outcome.honestForfeited.Add(result.Forfeited)
			}
			return nil
		})
	}
	return outcome, calls.Wait()
}

// Write prints a row for each role, and how many totals are exact.
func (o *Outcome) Write(w io.Writer) error {
	if err := evaluate.WriteOutcome(w, "Verdicts beside the truth", o.members); err != nil {
		return err
	}
	_, err := fmt.Fprintf(w, "\nOf the honest members' bytes, %s are still held and %s are forfeited.\n"+
		"The tracker's count equals what was announced for %d of %d members.\n",
		model.FormatBytes(o.honestHeld.Load()), model.FormatBytes(o.honestForfeited.Load()), len(o.members)-o.miscounted(), len(o.members))
	return err
}

// Check fails if a total is wrong or an honest member is convicted.
func (o *Outcome) Check() error {
	for _, m := range o.members {
		if m.Role == truth.Honest && m.By[evaluate.Product].Standing == judge.Convicted {
			return fmt.Errorf("honest member %d is convicted", m.Member.Member)
		}
	}
	if wrong := o.miscounted(); wrong > 0 {
		return fmt.Errorf("the totals of %d members differ from what they announced", wrong)
	}
	return nil
}

func (o *Outcome) miscounted() (count int) {
	for _, m := range o.members {
		if m.Claimed != m.ClaimedUploaded {
			count++
		}
	}
	return count
}
