package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/backup"
	"github.com/lanternhold/lanternhold/internal/backup/continuous"
	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/node"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

type restoreCommand struct {
	backupSource
	Config   string          `required:"" xor:"target" type:"path" placeholder:"node.toml" help:"Prepare this node, in place of found. Run it once on each node that a new init wrote."`
	Dir      string          `required:"" xor:"target" type:"path" help:"Or prepare a whole cluster on this machine, in a new folder, for up to run."`
	Nodes    int             `default:"3" help:"With --dir, the number of nodes."`
	Zones    int             `placeholder:"N" help:"With --dir, deal the nodes to so many zones."`
	Replicas roster.Replicas `placeholder:"3|5" help:"With --dir, the replicas of each shard."`

	LostAt *time.Time `xor:"moment" placeholder:"TIME" help:"When the cluster was lost, in RFC 3339. A continuous backup that ends over a minute earlier is refused. The default is now."`

	TorrentShards int `placeholder:"N" help:"Divide the backup's torrent shards into this multiple. With --config, the default is the file's number."`
	MemberShards  int `placeholder:"N" help:"The same for the member shards."`
}

func (c *restoreCommand) Validate() error {
	if c.Dir == "" && (c.Zones != 0 || c.Replicas != 0) {
		return errors.New("--zones and --replicas need --dir; on separate machines, give them to init")
	}
	return nil
}

// restorable is a backup's file, or a continuous backup at one moment.
type restorable interface {
	Policy() (model.Policy, error)
	PortSettings() (directory.PortsByNode, error)
	Verify(checked func(fsm.Group)) (*backup.Summary, error)
	Rehearse() error
	Restore(target cluster.Config) error
}

func (c *restoreCommand) Run(ctx context.Context) error {
	settings := new(config.Node)
	if c.Config != "" {
		var err error
		if settings, err = config.Load(c.Config); err != nil {
			return err
		}
	}
	keepBudget(settings.MemoryBudget)
	if isContinuous, err := c.isContinuous(); err != nil {
		return err
	} else if isContinuous {
		return c.restoreMoment(ctx)
	}
	if c.LostAt != nil {
		return fmt.Errorf("%s is one file, and --lost-at is for a continuous backup", c.Backup)
	}
	file, err := backup.Open(ctx, c.Backup)
	if err != nil {
		return err
	}
	defer file.Close()
	return c.restore(file, &file.Manifest)
}

func (c *restoreCommand) restoreMoment(ctx context.Context) error {
	reader, err := c.openContinuous(ctx)
	if err != nil {
		return err
	}
	if err := c.judge(damage(reader.Faults)); err != nil {
		return err
	}
	if err := c.checkEnd(reader); err != nil {
		return err
	}
	found, err := backup.Find(ctx, reader, c.moment())
	if err != nil {
		return err
	}
	defer found.Close()
	if err := c.judge(damage(found.Faults)); err != nil {
		return err
	}
	if entry := found.Before; entry != nil {
		fmt.Printf("Entry %d is %s %s, by %s.\n", entry.N, entry.Action, entry.Target, entry.Actor)
	}
	fmt.Printf("The restored audit log ends with entry %d.\n", found.AuditEntries)
	return c.restore(found.Point, &found.Manifest)
}

// checkEnd needs to be told nothing if the backup reaches the present, or if a moment was chosen.
func (c *restoreCommand) checkEnd(reader *continuous.Reader) error {
	if c.LostAt == nil {
		if c.moment() != (backup.Moment{}) || backup.CheckEnd(reader, time.Now()) == nil {
			return nil
		}
		return fmt.Errorf("the backup ends at %s; say when the cluster was lost with --lost-at, so that a backup which ends too early is noticed, or choose a moment with --until",
			continuous.FormatMoment(reader.LastMomentMs()))
	}
	if err := backup.CheckEnd(reader, *c.LostAt); err != nil {
		return fmt.Errorf("%w; the follower had stopped, or someone has taken the backup back; if no copy of the store has more, give its last moment as --lost-at to restore what is left", err)
	}
	return nil
}

func (c *restoreCommand) restore(file restorable, manifest *backup.Manifest) error {
	policy, err := file.Policy()
	if err != nil {
		return err
	}
	cluster := config.Cluster{
		Window:        config.Duration(time.Duration(policy.WindowMs) * time.Millisecond),
		Interval:      config.Duration(time.Duration(policy.IntervalMs) * time.Millisecond),
		TorrentShards: c.TorrentShards, MemberShards: c.MemberShards,
	}
	layout := manifest.DefaultLayout()
	if c.Dir != "" {
		cluster = cluster.Or(config.Cluster{TorrentShards: layout.TorrentShards, MemberShards: layout.MemberShards})
		if err := manifest.CheckLayout(cluster.Layout()); err != nil {
			return err
		}
	}
	restore := func(settings *config.Node) error {
		if settings.Cluster != cluster.Or(settings.Cluster) || manifest.CheckLayout(settings.Cluster.Layout()) != nil {
			return fmt.Errorf("the backup needs a cluster made with --window %v --interval %v --torrent-shards %d --member-shards %d",
				cluster.Window, cluster.Interval, cmp.Or(c.TorrentShards, layout.TorrentShards), cmp.Or(c.MemberShards, layout.MemberShards))
		}
		target, err := node.ClusterConfig(settings)
		if err == nil && c.Dir == "" {
			err = checkPortSettings(file, settings)
		}
		if err == nil {
			err = file.Restore(target)
		}
		if err == nil {
			fmt.Printf("Restored %s as of %s.\n", settings.DataDir, manifest.TakenAt.Format(time.RFC3339Nano))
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
	for _, sentence := range slices.Concat(manifest.MayLack, manifest.Unrepeated) {
		fmt.Println(sentence)
	}
	fmt.Println(`The cluster starts as moving in, so unknown passkeys and torrents get "try again". Once the site has added
its newer ones again, run: lanternhold policy site --moving-in=false`)
	return nil
}

func checkPortSettings(file restorable, settings *config.Node) error {
	earlier, err := file.PortSettings()
	identity, noIdentity := settings.Identity()
	if err := errors.Join(err, noIdentity); err != nil {
		return err
	}
	own := directory.PortSettings{Node: identity.Node(), Names: settings.PortSettings(), Dropped: settings.DroppedSettings}
	if lacked := earlier.Lacks(&own); len(lacked) > 0 {
		return fmt.Errorf("the old cluster used %s; add that to %s, or name it in dropped_settings at the top", strings.Join(lacked, ", "), settings.Path)
	}
	return nil
}

func (c *restoreCommand) prepare(cluster config.Cluster, restore func(*config.Node) error) error {
	if c.Dir != "" {
		return local.Create(local.Options{Dir: c.Dir, Nodes: c.Nodes, Zones: c.Zones, Replicas: c.Replicas, Cluster: cluster}, restore)
	}
	settings, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	return restore(settings)
}
