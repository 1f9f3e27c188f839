package main

import (
	"context"
	"fmt"
	"time"

	"github.com/lanternhold/lanternhold/internal/backup"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/node"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

type restoreCommand struct {
	gapsFlag
	File   string `arg:"" type:"existingfile" help:"The backup."`
	Config string `required:"" xor:"target" type:"path" placeholder:"node.toml" help:"Prepare this node, in place of found. Run it once on each node that a new init wrote."`
	Dir    string `required:"" xor:"target" type:"path" help:"Or prepare a whole cluster on this machine, in a new folder, for up to run."`
	Nodes  int    `default:"3" help:"With --dir, the number of nodes."`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	file, err := backup.Open(ctx, c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	policy, err := file.Policy()
	if err != nil {
		return err
	}
	cluster := config.Cluster{
		Window:        config.Duration(time.Duration(policy.WindowMs) * time.Millisecond),
		Interval:      config.Duration(time.Duration(policy.IntervalMs) * time.Millisecond),
		TorrentShards: file.Layout.TorrentShards, MemberShards: file.Layout.MemberShards,
	}
	restore := func(settings *config.Node) error {
		if settings.Cluster != cluster.Or(settings.Cluster) {
			return fmt.Errorf("the backup needs a cluster made with --window %v --interval %v --torrent-shards %d --member-shards %d",
				cluster.Window, cluster.Interval, cluster.TorrentShards, cluster.MemberShards)
		}
		target, err := node.ClusterConfig(settings)
		if err == nil {
			err = file.Restore(target)
		}
		if err == nil {
			fmt.Printf("Restored %s as of %s.\n", settings.DataDir, file.TakenAt.Format(time.RFC3339))
		}
		return err
	}
	_, err = file.Verify(func(fsm.Group) {})
	if err := c.judge(err); err != nil {
		return err
	}
	if err := c.prepare(cluster, restore); err != nil {
		return err
	}
	for _, sentence := range file.MayLack {
		fmt.Println(sentence)
	}
	fmt.Println(`The cluster starts as moving in, so unknown passkeys and torrents get "try again". Once the site has added
its newer ones again, run: lanternhold policy site --moving-in=false`)
	return nil
}

func (c *restoreCommand) prepare(cluster config.Cluster, restore func(*config.Node) error) error {
	if c.Dir != "" {
		return local.Create(local.Options{Dir: c.Dir, Nodes: c.Nodes, Cluster: cluster}, restore)
	}
	settings, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	return restore(settings)
}
