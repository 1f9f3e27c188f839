package cluster

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternhold/lanternhold/internal/cluster/datadir"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/pki"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Config describes one node. None of it is kept in DataDir, so the same Config
// starts the node again after its disk is lost.
type Config struct {
	// DataDir holds the node's log, snapshots and archive. It is made if missing.
	DataDir string
	// Identity names the node and its cluster.
	Identity *pki.Identity
	// RemovedDir is a folder outside DataDir, in which the node notes the nodes that were removed or have joined. It is made when needed.
	RemovedDir string
	// Listener accepts the other nodes. The Node closes it, also if Start fails.
	Listener net.Listener
	// Peers gives ids and addresses, this node's among them. For Found they are
	// all the founders, with their zones. For Start any will do, as the roster names the rest.
	Peers []roster.Node
	// Replicas is read only by Found. From then on the roster has it.
	Replicas roster.Replicas

	// Layout is the founding one. It must be the same on every node, and splits do not change it.
	Layout fsm.Layout
	// Genesis is whatever else shapes an empty machine, such as the encoded
	// founding policy. Replicas that started from different states would diverge,
	// so a node refuses a disk or a peer whose Layout or Genesis differs.
	Genesis []byte

	// FoundingLevel is the feature level that the cluster began at, by default model.LevelMax.
	FoundingLevel model.Level
	// UpgradeHold, if set, is asked twice a second until the switch to this build's level. It is told whether any node holds that up.
	UpgradeHold func(isHeld bool) replica.UpgradeHold

	// These are replica.Config's, and optional.
	SnapshotAfterBytes int
	CompareEvery       time.Duration
	Version            string

	// DirectoryLease is how long after a Barrier began callers go on trusting this node's
	// copy of the directory. The node never sets that copy back within such a time.
	DirectoryLease time.Duration

	// Answer, if set, answers any node's AskNodes from what this node alone knows.
	Answer func(question []byte) ([]byte, error)

	// Logger is optional.
	Logger *slog.Logger
	// Metrics is optional.
	Metrics prometheus.Registerer

	files vfs.FS // tests put a disk here that they can fill or crash
	// Tests in virtual time replace the network, and the kernel's accounts of time.
	dial        func(ctx context.Context, address string) (net.Conn, error)
	virtualBoot time.Time
}

// self returns this node's entry in Peers.
func (c *Config) self() (roster.Node, error) {
	if c.Identity == nil || c.DataDir == "" {
		return roster.Node{}, errors.New("a node needs an identity and a data directory")
	}
	for _, peer := range c.Peers {
		if uint64(peer.ID) == c.Identity.Node() {
			return peer, nil
		}
	}
	return roster.Node{}, fmt.Errorf("peers: this node, %d, is not among them", c.Identity.Node())
}

func (c *Config) lockDir() (*datadir.Dir, error) { return datadir.Lock(c.DirOptions()) }

// DirOptions describes the node's data directory.
func (c *Config) DirOptions() datadir.Options {
	return datadir.Options{
		Files:  cmp.Or(c.files, disk.Paced()),
		Path:   c.DataDir,
		Layout: c.Layout,
		Owner: datadir.Owner{
			Cluster: c.Identity.Cluster(),
			Node:    c.Identity.Node(),
			Genesis: digest(append(codec.Encode(&c.Layout), c.Genesis...)),
		},
		Logger: cmp.Or(c.Logger, slog.New(slog.DiscardHandler)),
	}
}

// digest is never zero.
func digest(data []byte) uint64 {
	sum := sha256.Sum256(data)
	return binary.BigEndian.Uint64(sum[:]) | 1
}
