package bridge

import (
	"context"
	"fmt"
	"net/http"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/report"
)

// Accounts follows members' totals in the feed. The zero value has read nothing.
type Accounts struct {
	byMember map[model.MemberID]report.Account
	next     string
}

// CatchUp reads the feed to its end.
func (a *Accounts) CatchUp(ctx context.Context, api *client.Client) error {
	if a.byMember == nil {
		a.byMember = map[model.MemberID]report.Account{}
	}
	for {
		var page struct {
			Members       []report.Account `json:"members"`
			Next          string           `json:"next"`
			More, Delayed bool
		}
		if err := api.JSON(ctx, http.MethodGet, "/v1/feed"+afterCursor(a.next), nil, &page); err != nil {
			return err
		}
		for _, account := range page.Members {
			a.byMember[account.Member] = account
		}
		if a.next = page.Next; page.Delayed {
			return fmt.Errorf("%w: a shard is away or catching up", client.ErrUnavailable)
		}
		if !page.More {
			return nil
		}
	}
}

// Unenforced is each member's report.Account.Unenforced.
func (a *Accounts) Unenforced() map[model.MemberID]report.Amounts {
	amounts := make(map[model.MemberID]report.Amounts, len(a.byMember))
	for member, account := range a.byMember {
		amounts[member] = account.Unenforced()
	}
	return amounts
}
