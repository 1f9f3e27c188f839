package main

import (
	"bufio"
	"cmp"
	"context"
	"os"

	"github.com/lanternhold/lanternhold/internal/replay"
)

type verdictsCommand struct{ connection }

func (c *verdictsCommand) Run(ctx context.Context) error {
	cluster, err := c.dial()
	if err != nil {
		return err
	}
	defer cluster.Close()
	out := bufio.NewWriter(os.Stdout)
	return cmp.Or((&replay.Run{Client: cluster}).WriteVerdicts(ctx, out), out.Flush())
}
