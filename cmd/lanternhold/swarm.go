package main

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
)

type swarmCommand struct {
	API   []string `name:"api" required:"" placeholder:"URL" help:"The API of one or more nodes of a test cluster."`
	Token string   `required:"" env:"LANTERNHOLD_TOKEN" help:"A token that may import members and torrents."`
	Dir   string   `default:"swarm-records" type:"path" help:"Where each machine's truth and latencies are kept."`

	Play    swarmPlayCommand    `cmd:"" default:"withargs" help:"Play this machine's share of the peers. This is the default."`
	Compare swarmCompareCommand `cmd:"" help:"Print the cluster's verdicts beside the truth of all records under --dir."`
}

type swarmPlayCommand struct {
	swarm.Community `embed:""`

	Announce []string       `required:"" placeholder:"URL" help:"The announce port of one or more nodes."`
	Control  string         `placeholder:"URL" help:"A bare handler, which gets a copy of as many announces as one node, for comparing latencies."`
	Prepare  bool           `help:"Only register this machine's share, and check that every node answers and knows its torrents."`
	Listen   netip.AddrPort `default:"0.0.0.0:0" help:"The first member's endpoint; the others take the next ports. The default is any free ports on the address that reaches the tracker."`
	Machines int            `default:"1" help:"How many machines share the plan."`
	Index    int            `help:"Which of them this is, from 0."`
	Start    time.Time      `placeholder:"RFC3339" help:"When the plan begins. Give all machines the same time. The default is now."`
	Retry    swarm.Retry    `default:"eager" enum:"eager,stock" help:"After a failed announce, try every node and pause for 0.1 to 3 s (eager), or pause for 5 s and more (stock)."`
}

func (c *swarmPlayCommand) Run(ctx context.Context, parent *swarmCommand) error {
	plan, err := c.Plan()
	if err != nil {
		return err
	}
	api, err := client.New(parent.API, parent.Token)
	if err != nil {
		return err
	}
	api.RetryTimeout = 3 * time.Minute // a thousand machines may register at once
	venue := swarm.Venue{
		Token: parent.Token, AnnounceURLs: c.Announce, ControlURL: c.Control, Listen: c.Listen, Machines: c.Machines, Index: c.Index, Start: c.Start,
		Retry: c.Retry, Log: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	}
	if err := os.MkdirAll(parent.Dir, 0o755); err != nil {
		return fmt.Errorf("dir: %w", err)
	}
	if err := swarm.Register(ctx, api, plan, venue); err != nil {
		return err
	}
	if c.Prepare {
		return swarm.CheckReach(ctx, plan, venue)
	}
	record, err := swarm.Play(ctx, plan, venue)
	if err != nil {
		return err
	}
	fmt.Print(record)
	return record.Write(parent.Dir, c.Index)
}

type swarmCompareCommand struct {
	Timeline bool      `help:"Also print how announces fared in every 5 s of the run."`
	Except   time.Time `placeholder:"RFC3339" help:"Leave the announces of 2 s, from this whole second on, out of the comparison with the bare handler."`
}

func (c *swarmCompareCommand) Run(ctx context.Context, parent *swarmCommand) error {
	record, err := swarm.ReadRecords(parent.Dir)
	if err != nil {
		return err
	}
	api, err := client.New(parent.API, parent.Token)
	if err != nil {
		return err
	}
	outcome, err := swarm.Compare(ctx, api, record.Truth)
	if err != nil {
		return err
	}
	if c.Timeline {
		if err := record.Timeline.Write(os.Stdout); err != nil {
			return err
		}
	}
	if err := record.WriteAgainstControl(os.Stdout, c.Except, 2*time.Second, c.Timeline); err != nil {
		return err
	}
	fmt.Print(record)
	if err := outcome.Write(os.Stdout); err != nil {
		return err
	}
	return outcome.Check()
}

// Help adds the roles to the command's help.
func (*swarmPlayCommand) Help() string {
	return "The roles for --cast are " + strings.Join(swarm.Roles(), ", ") + "."
}
