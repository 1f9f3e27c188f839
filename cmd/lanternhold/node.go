package main

import (
	"context"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/frontend/terminator"
	"github.com/lanternhold/lanternhold/internal/node"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

type configFlag struct {
	Config string `required:"" type:"path" placeholder:"node.toml" help:"The node's configuration file."`
}

type nodeCommand struct{ configFlag }

func (c *nodeCommand) Run(ctx context.Context) error {
	settings, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	settings.Version = buildVersion()
	return node.Run(ctx, settings)
}

type terminatorCommand struct{}

func (terminatorCommand) Run() error { return terminator.Run() }

type foundCommand struct{ configFlag }

func (c *foundCommand) Run(context.Context) error {
	settings, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	if err := node.Found(settings); err != nil {
		return err
	}
	fmt.Printf("Prepared %s. The node can now be started.\n", settings.DataDir)
	return nil
}
