package cluster

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	laterPeersName     = "later-peers"
	laterPeersBytesMax = 1 << 20
	laterPeersEvery    = 100 * time.Millisecond
)

// laterPeers lists the nodes that have run as members of the cluster, at addresses that the configuration does not name.
// It is kept beside the removed nodes, so that it outlives the data directory. An empty disk then knows whom to dial, and
// a disk from before a lone node's cluster grew knows whose answers to wait for.
type laterPeers []roster.Node

func (l *laterPeers) Code(c *codec.Coder) {
	codec.Version(c, "later peers", 1)
	codec.SliceOf(c, (*[]roster.Node)(l), func(c *codec.Coder, node *roster.Node) {
		codec.Uint(c, &node.ID)
		codec.String(c, &node.Addr)
	})
}

// laterPeersIn leaves out a node that has never been heard. It has no vote, and may never answer.
func (c *Config) laterPeersIn(plan *roster.Plan) (peers laterPeers) {
	for _, node := range plan.Nodes {
		if uint64(node.ID) != c.Identity.Node() && plan.Stores[node.ID].Current != 0 && !hasAddress(c.Peers, node) {
			peers = append(peers, roster.Node{ID: node.ID, Addr: node.Addr})
		}
	}
	return peers
}

func hasAddress(nodes []roster.Node, node roster.Node) bool {
	return slices.ContainsFunc(nodes, func(known roster.Node) bool { return known.ID == node.ID && known.Addr == node.Addr })
}

func (d removedDir) laterPeersFile() string { return filepath.Join(string(d), laterPeersName) }

func (d removedDir) laterPeers() (peers laterPeers, _ error) {
	record, err := disk.ReadFile(vfs.Default, d.laterPeersFile(), laterPeersBytesMax)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = codec.Decode(record, &peers)
	}
	if err != nil {
		return nil, err
	}
	return peers, nil
}

func (d removedDir) setLaterPeers(peers laterPeers) error {
	if err := d.make(); err != nil {
		return err
	}
	return disk.WriteFile(vfs.Default, d.laterPeersFile(), codec.Encode(&peers))
}

// recallLaterPeers returns those that have not been removed.
func (n *network) recallLaterPeers() laterPeers {
	peers, err := removedDir(n.node.config.RemovedDir).laterPeers()
	if err != nil {
		n.logger.Error("cannot read which nodes have joined the cluster", "error", err)
	}
	return slices.DeleteFunc(peers, func(node roster.Node) bool { return slices.Contains(n.removed, uint64(node.ID)) })
}

// keepLaterPeers follows the roster's latest versions. An earlier one may be from before the growth.
func (e *engine) keepLaterPeers(noted laterPeers) {
	config, failing := &e.node.config, false
	for sleep.For(e.ctx, laterPeersEvery) {
		plan := e.currentPlan.Load()
		if plan == nil {
			continue
		}
		if peers := config.laterPeersIn(plan); !slices.Equal(peers, noted) {
			err := removedDir(config.RemovedDir).setLaterPeers(peers)
			if err == nil {
				noted = peers
			} else if !failing {
				e.logger.Error("cannot note the cluster's nodes beside the credentials; make that folder writable", "error", err)
			}
			failing = err != nil
		}
	}
}
