// Package demo shows the whole product on one machine in a few minutes: a cluster,
// witness hosts, and a small community with a ring and a faker in it.
// Only the announce interval is shortened. The rules are the defaults.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/console"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/node/config"
	"github.com/lanternhold/lanternhold/internal/witness"
)

const (
	interval = 5 * time.Second
	// witnessHosts is the least that can convict, since the evidence of any two is set aside.
	witnessHosts = 3
	ringRole     = "ring-everywhere"
	fakerRole    = "faker-choking-constant"
	// The members leave once the ring is convicted, but not before shortestPlay, so that
	// the honest ones have a record to show.
	shortestPlay = 90 * time.Second
)

// community has many small idle torrents, since a closed audit needs one and a
// conviction needs many audits.
var community = swarm.Community{
	Seed: 1, Duration: 5 * time.Minute, Members: 36, FirstMember: 1,
	Cast:              map[string]int{ringRole: 6, fakerRole: 1, "anacrolix": 3, "racer": 1, "blocklist": 1, ghostRole: 1},
	UplinkBytesPerSec: 2_000_000, TorrentBytes: 2 << 20, OldTorrents: 288, SeedsPerMember: 16,
	Releases: 40, Crowd: 15, RingShare: 0.4,
}

// Options adapt the demo to where it runs.
type Options struct {
	Out io.Writer
	// KeepOpen leaves the cluster and its console up at the end, until ctx ends.
	KeepOpen bool
}

type demo struct {
	Options
	dir     string
	cluster *local.Cluster
	api     *client.Client
	log     *slog.Logger
}

// Run plays the demo in a temporary folder, which it removes. Interrupting it is no error.
func Run(ctx context.Context, options Options) (err error) {
	d := &demo{Options: options, log: slog.New(slog.NewTextHandler(options.Out, &slog.HandlerOptions{Level: slog.LevelWarn}))}
	if d.dir, err = os.MkdirTemp("", "lanternhold-demo-"); err != nil {
		return err
	}
	err = d.run(ctx)
	if ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, os.RemoveAll(d.dir))
}

func (d *demo) say(format string, args ...any) { fmt.Fprintf(d.Out, format+"\n", args...) }

func (d *demo) run(ctx context.Context) (err error) {
	d.say("Starting a cluster of three nodes, with an announce interval of %s in place of 30m.", interval)
	d.cluster, err = local.Start(ctx, local.Options{
		Dir:     filepath.Join(d.dir, "cluster"),
		Cluster: config.Cluster{Window: config.Duration(interval), Interval: config.Duration(interval)},
	})
	if err != nil {
		return err
	}
	defer d.cluster.Stop()
	if d.api, err = client.New(d.cluster.APIURLs(), d.cluster.Token); err != nil {
		return err
	}
	defer d.api.Close()
	if d.KeepOpen {
		d.showConsole()
	}

	witnesses, showing := errgroup.WithContext(ctx)
	showing, dismiss := context.WithCancel(showing)
	for i := range witnessHosts {
		witnesses.Go(func() error { return d.runWitnessHost(showing, i) })
	}
	err = d.show(showing)
	dismiss()
	if err = errors.Join(witnesses.Wait(), err); err == nil && d.KeepOpen {
		d.showConsole()
		d.say("Press Ctrl-C to stop.")
		<-ctx.Done()
	}
	return err
}

func (d *demo) showConsole() {
	d.say("\nThe staff console is at %s", console.SignInURL(d.cluster.Nodes[0].APIURL, d.cluster.Token))
}

func (d *demo) runWitnessHost(ctx context.Context, number int) error {
	name := fmt.Sprintf("demo-%d", number+1)
	token, err := d.api.AddWitnessHost(ctx, name)
	if err != nil {
		return err
	}
	host, err := witness.Open(witness.Config{
		APIURLs: d.cluster.APIURLs(), Token: token, Listen: []netip.AddrPort{netip.AddrPortFrom(swarm.Loopback(2*community.Members+number), 0)},
		SingleFamily: true, // the members have IPv4 alone, and all machines would share ::1
		Witnesses:    16, BudgetBytesPerSec: 12_500_000, SpoolDir: filepath.Join(d.dir, name), Log: d.log,
	})
	if err != nil {
		return err
	}
	return host.Run(ctx)
}

// show plays the community until the ring is convicted, and prints the outcome.
func (d *demo) show(ctx context.Context) error {
	plan, err := community.Plan()
	if err != nil {
		return err
	}
	addFakeSeeder(plan)
	venue := swarm.Venue{
		Token: d.cluster.Token, AnnounceURLs: d.cluster.AnnounceURLs(), Machines: 1, Log: d.log,
		Listen: netip.AddrPortFrom(swarm.Loopback(0), 0), Replaced: new(sync.Map),
	}
	if err := swarm.Register(ctx, d.api, plan, venue); err != nil {
		return err
	}
	d.say("\n%d members now move real bytes over %d torrents, watched by %d witness machines.", len(plan.Members), len(plan.Torrents), witnessHosts)
	d.say("%d of them are a ring: they are 40%% of every fresh swarm, and claim 11 times what they upload.", community.Cast[ringRole])
	d.say("Those that witnesses cannot dial by uTP are referred to staff and not convicted, since a neighbour could have framed them.")
	d.say("The site has confirmed each member's address, as a bridge does, so the others are convicted without a new passkey.")
	d.say("One more is a faker that serves nothing. No test can prove that, so it should end suspect and unpaid.")
	d.say("Another is a fake seeder, which has no client and wants only seeding time. None of that should be verified.")
	d.say("Another is a ghost leecher, which reports none of its downloads. Canaries should see them, so that staff can charge them.")
	d.say("The tracker is not told who they are.\n")

	playing, sendHome := context.WithCancel(ctx)
	var record *swarm.Record
	var peers errgroup.Group
	peers.Go(func() (err error) {
		defer sendHome()
		record, err = swarm.Play(playing, plan, venue)
		return err
	})
	err = d.follow(playing, plan, &venue)
	sendHome()
	if err := errors.Join(err, peers.Wait(), ctx.Err()); err != nil {
		return err
	}
	return errors.Join(d.conclude(ctx, record), d.showSeeding(ctx, plan))
}
