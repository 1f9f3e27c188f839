package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/api/plain"
)

// upkeepWait outlasts the 3 s for which a node waits for another's answer.
const upkeepWait = 5 * time.Second

// fleetWait is short because the list of witness machines needs a majority, and the status must not.
const fleetWait = 2 * time.Second

type clusterCommand struct {
	connection
	Status   api.None         `cmd:"" help:"Nodes, shards, leaders, lag and any repair that is needed."`
	Stats    api.None         `cmd:"" help:"Members, peers, windows, finalization lag and hot torrents."`
	Vouch    api.VouchRequest `cmd:"" help:"Vouch that one node's disk was not restored from a copy."`
	Add      api.NodeAddress  `cmd:"" help:"Admit a node, change its address or zone, or end its drain."`
	Drain    api.NodeRef      `cmd:"" help:"Move a node's replicas to the others."`
	Remove   api.NodeRef      `cmd:"" help:"Forget a drained or dead node, once it holds no replicas."`
	Replicas api.ReplicaCount `cmd:"" help:"Give every shard three replicas or five."`
	Split    api.ShardCount   `cmd:"" help:"Raise the number of torrent shards while they serve, and wait until that is done."`
}

func (c *clusterCommand) Run(ctx context.Context, parsed *kong.Context) error {
	if parsed.Selected().Name == "vouch" && c.Config == "" && len(c.API) > 1 {
		return errors.New("vouching is for one node's disk: give only that node's URL in --api")
	}
	if parsed.Selected().Name == "status" && !c.JSON {
		return c.showStatus(ctx)
	}
	if parsed.Selected().Name == "split" {
		return c.split(ctx)
	}
	return c.run(ctx, parsed, actions{
		"status": send(api.GetCluster, &c.Status), "stats": send(api.GetStats, &c.Stats), "vouch": send(api.Vouch, &c.Vouch),
		"add": send(api.AddNode, &c.Add), "drain": send(api.DrainNode, &c.Drain), "remove": send(api.RemoveNode, &c.Remove),
		"replicas": send(api.SetReplicas, &c.Replicas),
	})
}

func showUpkeep(ctx context.Context, cluster *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, upkeepWait)
	defer cancel()
	overview, err := api.GetUpkeep.Call(ctx, cluster, &api.None{})
	if err != nil {
		_, err = fmt.Println("\nThe certificates and backups could not be read just now.")
		return err
	}
	return plain.WriteUpkeep(os.Stdout, &overview)
}

func (c *clusterCommand) showStatus(ctx context.Context) error {
	cluster, err := c.dial()
	if err != nil {
		return err
	}
	defer cluster.Close()
	status, err := api.GetCluster.Call(ctx, cluster, &api.None{})
	if err != nil {
		return err
	}
	if err := cmp.Or(plain.WriteStatus(os.Stdout, &status), showUpkeep(ctx, cluster)); err != nil || !status.Ready {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, fleetWait)
	defer cancel()
	fleet, err := api.ListHosts.Call(ctx, cluster, &api.None{})
	if err != nil {
		fmt.Println("\nThe witness machines could not be read just now.")
	}
	for _, machine := range fleet.Hosts {
		for _, problem := range machine.Problems {
			fmt.Printf("\nWitness machine %d has the problem %s. %s\n", machine.ID, problem.Kind, problem.Advice)
		}
	}
	return nil
}
