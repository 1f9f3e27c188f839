package main

import (
	"context"

	"github.com/alecthomas/kong"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/client"
)

type ghostsCommand struct {
	connection
	List    api.GhostListing   `cmd:"" default:"withargs" help:"Likely ghost leechers, and members whose peer lists have leaked."`
	Show    api.MemberRef      `cmd:"" help:"A member's hidden downloads."`
	Charge  api.HiddenDecision `cmd:"" help:"Charge those that are open, which pays their seeders."`
	Dismiss api.HiddenDecision `cmd:"" help:"Close those that are open without a charge."`
}

func (c *ghostsCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.run(ctx, parsed, actions{
		"list": send(api.ListGhosts, &c.List), "show": send(api.HiddenDownloads, &c.Show),
		"charge": decideHidden(api.ChargeHiddenDownloads, &c.Charge), "dismiss": decideHidden(api.DismissHiddenDownloads, &c.Dismiss),
	})
}

// decideHidden names the torrents and their amounts if the user has not, so that a late attempt cannot reach a later case.
func decideHidden(op *api.Operation[api.HiddenDecision, api.HiddenDownloadList], decision *api.HiddenDecision) action {
	return func(ctx context.Context, c *client.Client) ([]byte, error) {
		if len(decision.Torrents)+len(decision.UpTo) == 0 {
			list, err := api.HiddenDownloads.Call(ctx, c, &decision.MemberRef)
			if err != nil {
				return nil, err
			}
			for _, k := range list.Downloads {
				if k.Undecided() {
					decision.Torrents, decision.UpTo = append(decision.Torrents, k.InfoHash), append(decision.UpTo, k.Total())
				}
			}
		}
		return op.Fetch(ctx, c, decision)
	}
}
