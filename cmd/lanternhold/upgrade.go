package main

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/node"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

type upgradeCommand struct {
	Hold   holdCommand   `cmd:"" help:"Keep the cluster at its feature level, so that the last release can be put back."`
	Finish finishCommand `cmd:"" help:"End this node's hold. Once no node has one, the cluster switches for good."`
}

type holdCommand struct{ configFlag }

func (c *holdCommand) Run() error {
	return c.changeHold(node.HoldUpgrade,
		"This node holds the upgrade. The cluster will not switch to feature level %d until you run `lanternhold upgrade finish` here.\n")
}

type finishCommand struct{ configFlag }

func (c *finishCommand) Run() error {
	return c.changeHold(node.FinishUpgrade,
		"This node does not hold the upgrade. The cluster switches to feature level %d once every node has it and none holds it.\n")
}

func (c *configFlag) changeHold(change func(*config.Node) error, outcome string) error {
	settings, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	if err := change(settings); err != nil {
		return err
	}
	fmt.Printf(outcome, model.LevelMax)
	return nil
}
