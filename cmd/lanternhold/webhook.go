package main

import (
	"context"

	"github.com/alecthomas/kong"

	"github.com/lanternhold/lanternhold/internal/api"
)

type webhookCommand struct {
	connection
	List   api.None       `cmd:"" help:"Webhooks, and how their deliveries stand."`
	Add    api.NewWebhook `cmd:"" help:"Add a webhook, or replace one, and print its secret."`
	Test   api.NameRef    `cmd:"" help:"Send it the event test."`
	Remove api.NameRef    `cmd:"" help:"Remove it, and drop the events that are still due."`
}

func (c *webhookCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.run(ctx, parsed, actions{
		"list": send(api.ListWebhooks, &c.List), "add": send(api.PutWebhook, &c.Add),
		"test": send(api.TryWebhook, &c.Test), "remove": send(api.DeleteWebhook, &c.Remove),
	})
}
