package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/bridge"
	"github.com/lanternhold/lanternhold/internal/bridge/gazelle"
	"github.com/lanternhold/lanternhold/internal/bridge/nexusphp"
	"github.com/lanternhold/lanternhold/internal/bridge/unit3d"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

type bridgeCommand struct {
	Gazelle  gazelleCommand  `cmd:"" help:"Take the place of Ocelot."`
	Unit3d   unit3dCommand   `cmd:"" name:"unit3d" help:"Take the place of UNIT3D-Announce."`
	Nexusphp nexusphpCommand `cmd:"" name:"nexusphp" help:"Take the place of NexusPHP's announce.php."`
	Approve  approveCommand  `cmd:"" help:"List what a bridge has stopped for, or let it go on."`
	Leave    leaveCommand    `cmd:"" help:"Hand the site back to its old tracker, and pay the last credit."`
}

type approveCommand struct {
	databaseFlag
	Kind   string `arg:"" optional:"" help:"What to approve, as the bridge's log gives it: members, torrents, tokens, freeleeches, features, deletions, restore or ids."`
	Number int64  `arg:"" optional:"" help:"The number that the log gives with it."`
}

func (c *approveCommand) Run(ctx context.Context) error {
	if c.Kind != "" && c.Number <= 0 {
		return errors.New("give the number too; without arguments this command lists what waits")
	}
	approvals, err := bridge.OpenApprovals(c.Database)
	if err != nil {
		return err
	}
	defer approvals.DB.Close()
	if c.Kind != "" {
		if err = approvals.Approve(ctx, c.Kind, c.Number); err == nil {
			fmt.Println("Approved. The bridge goes on at its next pass.")
		}
		return err
	}
	waiting, err := approvals.Waiting(ctx)
	if len(waiting) == 0 && err == nil {
		fmt.Println("Nothing waits for approval.")
	}
	for _, r := range waiting {
		fmt.Printf("Waiting, since %s.\nTo approve, run: %s\n", r.What, r.Command())
	}
	return err
}

type databaseFlag struct {
	Database string `required:"" env:"LANTERNHOLD_DATABASE" placeholder:"DSN" help:"The site's database, as in user:password@tcp(db:3306)/site or mysql://user:password@db/site."`
}

type bridgeFlags struct {
	API   []string `name:"api" required:"" env:"LANTERNHOLD_API" placeholder:"URL" help:"The API of one or more nodes."`
	Token string   `required:"" env:"LANTERNHOLD_TOKEN" help:"A token with the scopes read, peers, manage and feed."`
	databaseFlag
	Torrents       string            `required:"" type:"existingdir" placeholder:"DIR" help:"The site's folder of torrent files."`
	Listen         string            `placeholder:"IP:PORT" help:"Where the site calls its tracker, and /metrics and /healthz are served. A path is a Unix socket."`
	ReconcileEvery time.Duration     `default:"1m" help:"How often the site's tables are compared with the tracker."`
	DryRun         bool              `xor:"mode" help:"Say what would change in the tracker, and change nothing."`
	Watch          bool              `xor:"mode" help:"Keep a trial cluster current beside the old tracker. This only reads the database, and needs no --listen and no keys."`
	Enforcement    model.Enforcement `placeholder:"STAGE" help:"The stage with which the site moves in: observe, hold or convict. It is needed for the move, and ignored afterwards."`
}

// callerFlags are those of a site that calls its tracker.
type callerFlags struct {
	bridgeFlags
	SiteKey string `env:"LANTERNHOLD_SITE_KEY" placeholder:"KEY" help:"The secret in the site's calls."`
}

func (f *callerFlags) run(ctx context.Context, newSite func(*bridge.Bridge) bridge.Site) error {
	if !f.Watch && (f.SiteKey == "" || f.Listen == "") {
		return errors.New("listen and site-key must not be empty, unless the bridge only watches")
	}
	return f.bridgeFlags.run(ctx, newSite)
}

type gazelleCommand struct {
	callerFlags
	ReportKey string   `env:"LANTERNHOLD_REPORT_KEY" placeholder:"KEY" help:"The secret in the site's requests for reports."`
	SiteURL   *url.URL `name:"site-url" env:"LANTERNHOLD_SITE_URL" placeholder:"URL" help:"The site's address, as Ocelot's site_host has it. The bridge tells it when a token has ended."`
}

func (c *gazelleCommand) Run(ctx context.Context) error {
	if c.ReportKey == "" && !c.Watch {
		return errors.New("report-key: must not be empty")
	}
	if u := c.SiteURL; u != nil && (u.Host == "" || u.Scheme != "http" && u.Scheme != "https") {
		return errors.New("site-url: must be written as https://example.org")
	}
	return c.run(ctx, func(b *bridge.Bridge) bridge.Site {
		return &gazelle.Site{Bridge: b, SiteKey: c.SiteKey, ReportKey: c.ReportKey, URL: c.SiteURL}
	})
}

type unit3dCommand struct {
	callerFlags
	AppKey string `env:"LANTERNHOLD_APP_KEY" placeholder:"KEY" help:"The site's APP_KEY, with which the addresses of declared seedboxes are read."`
}

func (c *unit3dCommand) Run(ctx context.Context) error {
	appKey, err := unit3d.ParseAppKey(c.AppKey)
	if err != nil {
		return fmt.Errorf("app-key: %w", err)
	}
	return c.run(ctx, func(b *bridge.Bridge) bridge.Site { return &unit3d.Site{Bridge: b, Key: c.SiteKey, AppKey: appKey} })
}

type nexusphpCommand struct {
	bridgeFlags
	Site         string   `required:"" type:"existingdir" placeholder:"DIR" help:"The site's own folder, whose file .env gives its time zone and its Redis server."`
	Redis        string   `env:"LANTERNHOLD_REDIS" placeholder:"URL" help:"Another way to that server, as in redis://:password@10.0.0.9:6379/0 or unix:///run/redis.sock?db=0."`
	IgnorePlugin []string `placeholder:"PACKAGE" help:"A plugin that the site can do without in announces."`
}

func (c *nexusphpCommand) Run(ctx context.Context) error {
	site, err := nexusphp.Open(c.Site, c.Redis, c.IgnorePlugin)
	if err != nil {
		return err
	}
	defer site.Close()
	return c.run(ctx, func(b *bridge.Bridge) bridge.Site {
		site.Bridge = b
		return site
	})
}

func (f *bridgeFlags) check() error {
	switch {
	case f.ReconcileEvery < time.Second:
		return errors.New("reconcile-every: must be at least 1s")
	case f.Watch && f.Enforcement != "":
		return errors.New("enforcement: is for the move; the report of a bridge that watches shows every stage")
	}
	return (&api.TriedPolicy{Enforcement: f.Enforcement}).Check()
}

func (f *bridgeFlags) run(ctx context.Context, newSite func(*bridge.Bridge) bridge.Site) error {
	if err := f.check(); err != nil {
		return err
	}
	cluster, err := client.New(f.API, f.Token)
	if err != nil {
		return err
	}
	defer cluster.Close()
	b, err := bridge.Open(cluster, f.Database, f.Torrents, slog.New(slog.NewTextHandler(os.Stderr, nil)), newSite)
	if err != nil {
		return err
	}
	defer b.DB.Close()
	if b.ReconcileEvery, b.Enforcement = f.ReconcileEvery, f.Enforcement; f.Watch {
		return b.Watch(ctx)
	}
	if f.DryRun {
		report, err := b.DryRun(ctx)
		fmt.Print(report)
		return err
	}
	if f.Listen == "" {
		return b.Run(ctx, nil)
	}
	listener, err := bridge.Listen(ctx, f.Listen)
	if err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	return b.Run(ctx, listener)
}
