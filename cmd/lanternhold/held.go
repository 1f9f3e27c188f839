package main

import (
	"context"

	"github.com/alecthomas/kong"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/held"
)

type heldCommand struct {
	connection
	List    api.RankingListing `cmd:"" default:"withargs" help:"Members by the bytes that are held after their verdict."`
	Seeding api.RankingListing `cmd:"" help:"Members by the seeding time that no storage audit supports."`
	Preview held.Choice        `cmd:"" help:"What a release would pay, and what it would leave out."`
	Release held.Order         `cmd:"" help:"Pay what a preview of the same choice showed. Run it again if it is cut short."`
}

func (c *heldCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.run(ctx, parsed, actions{
		"list": send(api.ListHeld, &c.List), "seeding": send(api.ListUnprovenSeeding, &c.Seeding),
		"preview": send(api.PreviewRelease, &c.Preview), "release": send(api.ReleaseHeld, &c.Release),
	})
}
