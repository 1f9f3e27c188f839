package main

import (
	"context"

	"github.com/alecthomas/kong"

	"github.com/lanternhold/lanternhold/internal/api"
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
		"charge": send(api.ChargeHiddenDownloads, &c.Charge), "dismiss": send(api.DismissHiddenDownloads, &c.Dismiss),
	})
}
