// Package local runs a whole cluster on one machine, one process per node.
package local

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/local/freeport"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

// FileName is the file in a cluster's folder that holds its Description.
const FileName = "cluster.json"

// Options says which cluster to create or reopen. A zero setting takes the value
// that the cluster already has, or else the default.
type Options struct {
	Dir   string
	Nodes int
	Host  string
	// Zones is how many zones the nodes are dealt to.
	Zones    int
	Replicas roster.Replicas
	config.Cluster
	// Executable is the lanternhold binary; by default this process's.
	Executable string
}

// Description tells users how to reach a cluster and restart its nodes.
type Description struct {
	Token string `json:"token"`
	Nodes []Node `json:"nodes"`
}

// Node describes one node.
type Node struct {
	AnnounceURL string   `json:"announce_url"`
	APIURL      string   `json:"api_url"`
	PeerAddr    string   `json:"peer_addr"`
	Zone        string   `json:"zone"`
	DataDir     string   `json:"data_dir"`
	PID         int      `json:"pid"`
	Command     []string `json:"command"`
	// LogFile receives the output of the processes that this package starts.
	LogFile string `json:"log_file"`
}

// APIURLs lists every node's API.
func (d *Description) APIURLs() (urls []string) {
	for _, node := range d.Nodes {
		urls = append(urls, node.APIURL)
	}
	return urls
}

// AnnounceURLs lists every node's announce port.
func (d *Description) AnnounceURLs() (urls []string) {
	for _, node := range d.Nodes {
		urls = append(urls, node.AnnounceURL)
	}
	return urls
}

// ReadDescription reads a cluster.json.
func ReadDescription(path string) (*Description, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	d := new(Description)
	if err := json.Unmarshal(text, d); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return d, nil
}

// Cluster is a running cluster. It does not react to a node that dies.
type Cluster struct {
	Description
	processes []*process // nil for a node that was already running
}

// Start creates or reopens a cluster, and writes its cluster.json once every
// shard has all its voters. Nodes that are already running are left as they are.
func Start(ctx context.Context, options Options) (_ *Cluster, err error) {
	if options.Dir, err = filepath.Abs(options.Dir); err != nil {
		return nil, err
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	nodes, err := open(options)
	if err != nil {
		return nil, err
	}
	for _, node := range nodes {
		freeport.Hold(node.Announce.Listen, node.API.Listen, node.Peer.Listen)
	}
	// Whoever waits for the file must not read the last run's process ids.
	path := filepath.Join(options.Dir, FileName)
	earlier, _ := os.ReadFile(path) // there may be none
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	c := &Cluster{processes: make([]*process, len(nodes))}
	if c.Token, err = nodes[0].Token(); err != nil {
		return nil, err
	}
	for i, node := range nodes {
		c.Nodes = append(c.Nodes, describe(node, config.Kit(options.Dir).File(i+1), cmp.Or(options.Executable, self)))
		c.Nodes[i].PID = runningPID(ctx, node.PIDFile, c.Nodes[i].APIURL)
		if c.Nodes[i].PID == 0 {
			err = errors.Join(err, c.StartNode(i))
		}
	}
	if err == nil {
		err = c.AwaitReplicated(ctx)
	}
	if err == nil {
		err = c.write(path)
	}
	if err != nil {
		c.Stop()
		if earlier != nil && othersRun(nodes) {
			err = errors.Join(err, os.WriteFile(path, earlier, 0o600))
		}
		return nil, err
	}
	return c, nil
}

// othersRun reports whether any node's port is still taken, as by a node of an earlier start, even a paused one.
func othersRun(nodes []*config.Node) bool {
	return slices.ContainsFunc(nodes, func(node *config.Node) bool {
		listener, err := net.Listen("tcp", node.API.Listen)
		return err != nil || listener.Close() != nil
	})
}

func describe(node *config.Node, file, executable string) Node {
	url := func(port config.Port) string {
		if port.TLSCertFile != "" {
			return "https://" + port.Listen
		}
		return "http://" + port.Listen
	}
	return Node{
		AnnounceURL: url(node.Announce.Port), APIURL: url(node.API), PeerAddr: node.Peer.Listen, DataDir: node.DataDir,
		Command: []string{executable, "node", "--config", file}, LogFile: filepath.Join(filepath.Dir(file), "log"),
	}
}

// write makes the file appear whole, since others poll for it.
func (c *Cluster) write(path string) error {
	text, err := json.MarshalIndent(c.Description, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", append(text, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// StartNode runs the command of the node at an index of Nodes.
func (c *Cluster) StartNode(index int) error {
	p, err := startProcess(c.Nodes[index].Command, c.Nodes[index].LogFile)
	if err != nil {
		return err
	}
	c.processes[index], c.Nodes[index].PID = p, p.pid()
	return nil
}

// KillNode ends a node that this Cluster started, as a crash would.
func (c *Cluster) KillNode(index int) { c.processes[index].kill() }

// Stop stops the nodes that this Cluster started, and waits for them.
func (c *Cluster) Stop() {
	var stopping sync.WaitGroup
	for _, p := range c.processes {
		if p != nil {
			stopping.Go(p.stop)
		}
	}
	stopping.Wait()
}
