package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/lanternhold/lanternhold/internal/backup"
	"github.com/lanternhold/lanternhold/internal/backup/continuous"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

type verifyCommand struct {
	backupSource
	JSON bool `name:"json" help:"Print JSON."`
}

// continuousSummary describes a continuous backup, and the moment that was replayed.
type continuousSummary struct {
	backup.Summary
	AuditEntries uint64              `json:"audit_entries"`
	Objects      int                 `json:"objects"`
	Bases        int                 `json:"bases"`
	Restorable   []continuous.Period `json:"restorable"`
	// Authentic says that its signatures were checked.
	Authentic bool `json:"authentic"`
}

func (c *verifyCommand) Run(ctx context.Context) error {
	keepBudget(0)
	var summary any
	isContinuous, err := c.isContinuous()
	if isContinuous {
		summary, err = c.verifyContinuous(ctx)
	} else if err == nil {
		summary, err = c.verifyFile(ctx)
	}
	if err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	return (&connection{JSON: c.JSON}).report(summary, nil)
}

func (c *verifyCommand) verifyFile(ctx context.Context) (*backup.Summary, error) {
	file, err := backup.Open(ctx, c.Backup)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return c.rehearse(file)
}

// rehearse checks a backup, and then restores it into nothing.
func (c *verifyCommand) rehearse(source restorable) (*backup.Summary, error) {
	summary, err := source.Verify(noteSound)
	if err := c.judge(err); err != nil {
		return summary, err
	}
	return summary, source.Rehearse()
}

// verifyContinuous checks every object, and then replays one moment as a restore would.
func (c *verifyCommand) verifyContinuous(ctx context.Context) (*continuousSummary, error) {
	reader, err := c.openContinuous(ctx)
	if err != nil {
		return nil, err
	}
	objects, faults, err := reader.Check(ctx)
	if err != nil {
		return nil, err
	}
	damaged := damage(slices.Concat(reader.Faults, faults))
	if damaged != nil {
		fmt.Fprintf(os.Stderr, "With this damage, %s can be restored.\n", reader.Coverage())
	}
	if err := c.judge(damaged); err != nil {
		return nil, err
	}
	found, err := backup.Find(ctx, reader, c.moment())
	if err != nil {
		return nil, err
	}
	defer found.Close()
	summary, err := c.rehearse(found.Point)
	return &continuousSummary{*summary, found.AuditEntries, objects, len(reader.Bases), reader.Periods(), reader.Authentic()}, err
}

func noteSound(group fsm.Group) { fmt.Fprintf(os.Stderr, "%v is sound\n", group) }
