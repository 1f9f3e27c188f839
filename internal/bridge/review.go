package bridge

import (
	"context"
	"errors"
	"strings"
)

// Review is what the tracker cannot follow of a site. Each entry is a sentence that names the thing, and what to do about it.
type Review struct {
	// Refusals stop a move. One that arises after it is shown in the cluster's status.
	Refusals []string
	// Warnings are shown by a dry run.
	Warnings []string
}

func (r *Review) refusal() error {
	if len(r.Refusals) == 0 {
		return nil
	}
	return errors.New("the site uses what the bridge cannot honour:\n- " + strings.Join(r.Refusals, "\n- "))
}

// review is the site's own, with what holds for every site.
func (b *Bridge) review(ctx context.Context) (Review, error) {
	review, err := b.site.Review(ctx)
	if err != nil {
		return review, err
	}
	refusal, err := b.engineRefusal(ctx, b.DB)
	if refusal != "" {
		review.Refusals = append([]string{refusal}, review.Refusals...)
	}
	return review, err
}

func (b *Bridge) refusalsSinceTheMove(ctx context.Context) []string {
	review, err := b.review(ctx)
	b.Warn(ctx, "the site's settings could not be reviewed", err)
	for _, refusal := range review.Refusals {
		b.WarnOnce(refusal, "the site uses what the bridge cannot honour", "what", refusal)
	}
	return review.Refusals
}
