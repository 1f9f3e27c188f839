package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

type upCommand struct {
	Dir            string           `required:"" type:"path" help:"Folder for the cluster's data, credentials and cluster.json."`
	Nodes          *int             `placeholder:"3" help:"Number of nodes."`
	Zones          int              `placeholder:"N" help:"Deal the nodes in turn to this many zones, named A, B and so on."`
	Replicas       *roster.Replicas `placeholder:"3" help:"Replicas of each shard: 3 or 5."`
	Host           string           `placeholder:"127.0.0.1" help:"Address to listen on."`
	config.Cluster `embed:""`
}

func (c *upCommand) Run(ctx context.Context) error {
	options := local.Options{Dir: c.Dir, Host: c.Host, Zones: c.Zones, Cluster: c.Cluster}
	if c.Nodes != nil {
		options.Nodes = *c.Nodes
		if options.Nodes == 0 {
			return errors.New("--nodes: must not be zero")
		}
	}
	if c.Replicas != nil {
		options.Replicas = *c.Replicas
		if err := options.Replicas.Check(); err != nil {
			return err
		}
	}
	stop := showProgress(func() string {
		return "waiting for every shard to have its voters; see " + filepath.Join(c.Dir, "node-*", "log")
	})
	cluster, err := local.Start(ctx, options)
	stop()
	if err != nil {
		return err
	}
	defer cluster.Stop()
	for i, node := range cluster.Nodes {
		fmt.Printf("node %d: announces on %s, API and console on %s\n", i+1, node.AnnounceURL, node.APIURL)
	}
	fmt.Printf("The token is in %s. Press Ctrl-C to stop.\n", filepath.Join(c.Dir, local.FileName))
	<-ctx.Done()
	return nil
}
