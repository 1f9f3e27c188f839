package main

import (
	"context"
	"crypto/x509"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	_ "github.com/go-sql-driver/mysql"

	"github.com/lanternhold/lanternhold/blackbox/check"
	"github.com/lanternhold/lanternhold/blackbox/client"
	"github.com/lanternhold/lanternhold/blackbox/record"
	"github.com/lanternhold/lanternhold/blackbox/workload"
)

type runCommand struct {
	Record    string        `arg:"" help:"File to write."`
	Announce  []string      `required:"" placeholder:"HOST:PORT" help:"Each node's announce port."`
	API       []string      `required:"" placeholder:"HOST:PORT" help:"Each node's API port, in the same order."`
	Token     string        `required:"" env:"LANTERNHOLD_TOKEN" help:"The operator's token."`
	Authority string        `type:"existingfile" placeholder:"PEM" help:"Announce over HTTPS, and trust this certificate."`
	Database  string        `placeholder:"DSN" help:"The database of a bridged UNIT3D site, which has the rows that the rows command prints."`
	Binary    string        `default:"lanternhold" help:"The lanternhold that replays."`
	Members   int           `default:"400000" help:"Members to import."`
	Torrents  int           `default:"150000" help:"Torrents to import."`
	Peers     int           `default:"2000000" help:"Seeders to import."`
	Rate      int           `default:"20000" help:"Announces a second."`
	Upgrades  bool          `help:"The cluster starts at an earlier feature level, and is upgraded during the load."`
	Drain     time.Duration `default:"10m" help:"Time allowed for the import, and for the cluster to finish its work after the load."`
}

// populationMin leaves room for the probes and the polled members.
const populationMin = 100

func (c *runCommand) Run() error {
	if len(c.Announce) != len(c.API) {
		return errors.New("--announce and --api must name the same number of nodes")
	}
	if min(c.Members, c.Torrents, c.Peers, c.Rate) < populationMin {
		return fmt.Errorf("--members, --torrents, --peers and --rate must be at least %d", populationMin)
	}
	config := workload.Config{Token: c.Token, Binary: c.Binary, Members: c.Members, Torrents: c.Torrents, Peers: c.Peers,
		AnnouncesPerSec: c.Rate, Drain: c.Drain, Audits: true, Upgrades: c.Upgrades}
	if c.Database != "" {
		var err error
		if config.Site, err = openSite(c.Database); err != nil {
			return err
		}
		defer config.Site.Close()
	}
	var authorities *x509.CertPool
	if c.Authority != "" {
		var err error
		if authorities, err = readAuthorities(c.Authority); err != nil {
			return err
		}
	}
	for i := range c.API {
		config.Nodes = append(config.Nodes, client.Node{Announce: c.Announce[i], API: c.API[i], Authorities: authorities})
	}
	w, err := workload.Prepare(context.Background(), config)
	if err != nil {
		return err
	}
	load, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(load, stop) // a second signal ends the process
	slog.Info("offering the load; interrupt once when the faults are over")
	return w.Run(load).Save(c.Record)
}

func readAuthorities(path string) (*x509.CertPool, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return authorities, nil
}

func openSite(dsn string) (*sql.DB, error) {
	const connectionsMax = 16
	db, err := sql.Open("mysql", dsn)
	if err == nil {
		db.SetMaxOpenConns(connectionsMax)
		db.SetMaxIdleConns(connectionsMax)
	}
	return db, err
}

type rowsCommand struct {
	Members  int32 `default:"420000" help:"More than run imports. It adds 8 a second."`
	Torrents int32 `default:"160000" help:"More than run imports. It adds 4 a second."`
}

func (c *rowsCommand) Run() error { return workload.WriteSiteRows(os.Stdout, c.Members, c.Torrents) }

type checkCommand struct {
	Record     string        `arg:"" type:"existingfile" help:"What run wrote."`
	Faults     *os.File      `arg:"" help:"The journal of faults."`
	ClockSlack time.Duration `default:"100ms" help:"How far the cluster's time may have been ahead of the clients'."`
}

func (c *checkCommand) Run() error {
	faults, err := record.ReadFaults(c.Faults)
	if err != nil {
		return err
	}
	r, err := record.Load(c.Record)
	if err != nil {
		return err
	}
	if !check.Report(os.Stdout, r, faults, c.ClockSlack) {
		return errors.New("not every check passed")
	}
	return nil
}

func main() {
	var commands struct {
		Run   runCommand   `cmd:"" help:"Load a new cluster until interrupted, and record what its clients see."`
		Rows  rowsCommand  `cmd:"" help:"Print the SQL that fills a UNIT3D site for a run."`
		Check checkCommand `cmd:"" help:"Check a record against each promise."`
	}
	parsed := kong.Parse(&commands)
	parsed.FatalIfErrorf(parsed.Run())
}
