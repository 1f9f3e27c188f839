package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"

	"github.com/lanternhold/lanternhold/internal/load/bench"
	"github.com/lanternhold/lanternhold/internal/local"
)

type benchCommand struct {
	Cluster  string   `type:"existingfile" placeholder:"FILE" help:"The cluster.json of a cluster on this machine. Use a new one: its members get guessable passkeys."`
	Announce []string `placeholder:"URL" help:"Announce ports, in place of the file's."`
	API      []string `placeholder:"URL" help:"API ports. Without any, nothing is imported or checked."`
	Token    string   `env:"LANTERNHOLD_TOKEN" help:"The operator's token, for --api."`
	PID      []int    `name:"pid" help:"Server processes whose CPU and memory to measure, beside the file's."`
	JSON     bool     `help:"Print the whole report as JSON, and the progress on standard error."`
	bench.Options
}

func (c *benchCommand) Run(ctx context.Context) error {
	target := bench.Target{AnnounceURLs: c.Announce, APIURLs: c.API, Token: c.Token, PIDs: c.PID}
	if c.Cluster != "" {
		cluster, err := local.ReadDescription(c.Cluster)
		if err != nil {
			return err
		}
		target.Token = cluster.Token
		if len(c.Announce) == 0 {
			target.AnnounceURLs = cluster.AnnounceURLs()
		}
		if len(c.API) == 0 {
			target.APIURLs = cluster.APIURLs()
		}
		target.NodePIDs = map[string]int{}
		for _, node := range cluster.Nodes {
			target.PIDs, target.NodePIDs[node.PeerAddr] = append(target.PIDs, node.PID), node.PID
		}
	}
	if len(target.AnnounceURLs) == 0 {
		return errors.New("give --cluster or --announce")
	}
	progress := os.Stdout
	if c.JSON {
		progress = os.Stderr
	}
	report, err := bench.Measure(ctx, &c.Options, target, progress)
	if c.JSON && report != nil {
		err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(report))
	}
	return err
}
