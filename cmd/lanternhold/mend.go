package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/backup"
	"github.com/lanternhold/lanternhold/internal/cluster/datadir"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/node"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

type mendCommand struct {
	backupSource
	Config string `required:"" type:"existingfile" placeholder:"node.toml" help:"The running node whose history has gaps. Run this as its user."`
}

// mender is a backup's file, or a continuous backup at one moment.
type mender interface {
	Mend(ctx context.Context, node datadir.Options, group fsm.Group) error
	Close() error
}

func (c *mendCommand) Run(ctx context.Context) error {
	settings, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	target, err := node.ClusterConfig(settings)
	if err != nil {
		return err
	}
	damaged, err := c.damagedGroups(ctx, target.Layout)
	if err != nil {
		return err
	}
	if len(damaged) == 0 {
		fmt.Println("This node lacks no history.")
		return nil
	}
	keepBudget(settings.MemoryBudget)
	source, err := c.openMender(ctx)
	if err != nil {
		return err
	}
	defer source.Close()
	var failures []error
	for _, group := range damaged {
		if err := source.Mend(ctx, target.DirOptions(), group); err != nil {
			failures = append(failures, fmt.Errorf("%v: %w", group, err))
		} else {
			fmt.Printf("The history of %v is whole again.\n", group)
		}
	}
	return errors.Join(failures...)
}

func (c *mendCommand) damagedGroups(ctx context.Context, layout fsm.Layout) (damaged []fsm.Group, _ error) {
	client, err := dialNode(c.Config)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	status, err := api.GetCluster.Call(ctx, client, &api.None{})
	if err != nil {
		return nil, err
	}
	isDamaged := map[string]bool{}
	for _, g := range status.Status.Groups {
		for _, member := range g.Replicas {
			isDamaged[g.Name] = isDamaged[g.Name] || member.Node == status.Self && member.Damaged
		}
	}
	for _, group := range layout.Largest().Groups() {
		if isDamaged[group.String()] && group != fsm.Roster {
			damaged = append(damaged, group)
		}
	}
	return damaged, nil
}

func (c *mendCommand) openMender(ctx context.Context) (mender, error) {
	if isContinuous, err := c.isContinuous(); err != nil {
		return nil, err
	} else if !isContinuous {
		return backup.Open(ctx, c.Backup)
	}
	reader, err := c.openContinuous(ctx)
	if err != nil {
		return nil, err
	}
	if err := c.judge(damage(reader.Faults)); err != nil {
		return nil, err
	}
	return backup.Find(ctx, reader, c.moment())
}
