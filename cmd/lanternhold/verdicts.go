package main

import (
	"context"
	"os"

	"github.com/lanternhold/lanternhold/internal/api"
)

type verdictsCommand struct{ connection }

func (c *verdictsCommand) Run(ctx context.Context) error {
	cluster, err := c.dial()
	if err != nil {
		return err
	}
	defer cluster.Close()
	return api.CopyVerdicts(func(cursor *api.VerdictCursor) ([]byte, error) { return api.ExportVerdicts.Fetch(ctx, cluster, cursor) }, os.Stdout.Write)
}
