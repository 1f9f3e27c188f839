package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/backup"
	"github.com/lanternhold/lanternhold/internal/node"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

// gapsFlag is for the last copy that is left, and for a cluster that was restored from one.
type gapsFlag struct {
	// AllowGaps saves what an incomplete backup has, a gain that was not measured. It is off because acknowledged history is then
	// missing. Give it only if there is no whole backup. See journal/bugs/F04-backup-through-full-disk.md.
	AllowGaps bool `help:"Accept a backup that lacks some of its history, and say what that is."`
}

type backupCommand struct {
	connection
	gapsFlag
	followFlags
	Dest string `arg:"" place:"" help:"The file to write, which must be new and will hold every passkey. With --follow, a folder or s3://BUCKET/PREFIX."`
}

func (c *backupCommand) Run(ctx context.Context) error {
	if c.Follow {
		return c.follow(ctx)
	}
	cluster, err := c.dial()
	if err != nil {
		return err
	}
	defer cluster.Close()
	var summary *backup.Summary
	if err := backup.Download(ctx, cluster, c.Dest, func(path string) error {
		summary, err = c.verify(ctx, path)
		return err
	}); err != nil {
		return err
	}
	if _, err := api.ConfirmBackup.Call(ctx, cluster, &api.None{}); err != nil {
		fmt.Fprintln(os.Stderr, "The backup is stored, but the cluster's metrics may not show that:", err)
	}
	return c.report(summary, nil)
}

type salvageCommand struct {
	gapsFlag
	File    string   `arg:"" type:"path" help:"The file to write, which must be new. It will hold every passkey."`
	Config  string   `required:"" type:"path" placeholder:"node.toml" help:"The configuration of any node of the cluster."`
	DataDir []string `type:"existingdir" sep:"none" placeholder:"DIR" help:"A data directory to read in place of that node's. Repeat it for each that survives."`
	JSON    bool     `name:"json" help:"Print JSON."`
}

func (c *salvageCommand) Run(ctx context.Context) error {
	settings, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	cluster, err := node.ClusterConfig(settings)
	if err != nil {
		return err
	}
	keepBudget(settings.MemoryBudget)
	if len(c.DataDir) == 0 {
		c.DataDir = []string{settings.DataDir}
	}
	var summary *backup.Summary
	if err := backup.Create(c.File, func(file *os.File) error {
		defer context.AfterFunc(ctx, func() { _ = file.Close() })() // which fails the next write
		err := backup.Salvage(ctx, cluster, settings.Cluster.Policy(), c.DataDir, c.AllowGaps, file)
		if errors.Is(err, backup.ErrLostHistory) {
			return fmt.Errorf("%w; if no other disk has it, add --allow-gaps", err)
		}
		return err
	}, func(path string) error {
		summary, err = c.verify(ctx, path)
		return err
	}); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	return (&connection{JSON: c.JSON}).report(summary, nil)
}

func (g gapsFlag) verify(ctx context.Context, path string) (*backup.Summary, error) {
	file, err := backup.Open(ctx, path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	summary, err := file.Verify(noteSound)
	return summary, cmp.Or(ctx.Err(), g.judge(err)) // an interruption closes the file under the check
}

// judge returns what is left of Verify's error.
func (g gapsFlag) judge(err error) error {
	switch {
	case !errors.Is(err, backup.ErrIncomplete):
		return err
	case g.AllowGaps:
		fmt.Fprintln(os.Stderr, err)
		return nil
	}
	return fmt.Errorf("%w; if no whole one can be had, add --allow-gaps", err)
}
