// Package node puts one server process together: the replication layer, the
// announce port, the API port and the pipeline's workers.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/lanternhold/lanternhold/internal/announcelog"
	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/cluster/pagefile"
	"github.com/lanternhold/lanternhold/internal/cluster/pki"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/frontend"
	"github.com/lanternhold/lanternhold/internal/frontend/uplink"
	"github.com/lanternhold/lanternhold/internal/node/acme"
	"github.com/lanternhold/lanternhold/internal/node/config"
	"github.com/lanternhold/lanternhold/internal/traffic"
)

// A shard's replicas are compared this often. A trial cluster, whose interval is
// seconds, does not have to wait as long as a real one.
const (
	compareEveryMax        = 10 * time.Minute
	intervalsPerComparison = 10
)

// process is what a node and a front-end node both have.
type process struct {
	logLevel slog.Level
	logger   *slog.Logger
	metrics  *prometheus.Registry
	// budgetBytes is zero if the system tells no limit.
	budgetBytes int64
	// watchCertificate is nil on a front-end node, which is in no status.
	watchCertificate func(port string, expiry func() time.Time)
	// served has the *tls.Config of each port with TLS, by name.
	served *sync.Map
}

func newProcess(level slog.Level) process {
	p := process{logLevel: level, logger: slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: level})), metrics: prometheus.NewRegistry()}
	p.served = new(sync.Map)
	p.metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return p
}

// node is a running process's parts.
type node struct {
	process
	// announcePort is nil until that is open.
	announcePort atomic.Pointer[frontend.Server]

	settings  *config.Node
	layout    fsm.ShardMap
	identity  *pki.Identity
	peerPort  *uplink.Listener
	cluster   *cluster.Node
	directory *directory.Directory
	service   *api.Service
	announces *announcelog.Log
	traffic   traffic.Log
	token     *operatorToken
	memory    func() replica.Memory
	upkeep    upkeepState
	keeper    *acme.Keeper // nil unless the cluster obtains its own certificate
}

// ClusterConfig returns the replication layer's part of a node's settings.
func ClusterConfig(settings *config.Node) (cluster.Config, error) {
	identity, err := settings.Identity()
	if err != nil {
		return cluster.Config{}, fmt.Errorf("identity_file: %w", err)
	}
	policy := settings.Cluster.Policy()
	return cluster.Config{
		DataDir: settings.DataDir, Identity: identity, Version: settings.Version,
		RemovedDir: filepath.Join(filepath.Dir(settings.IdentityFile), "removed"),
		Layout:     settings.Cluster.Layout(), Genesis: codec.Encode(&policy), FoundingLevel: policy.FeatureLevel(),
		CompareEvery: min(compareEveryMax, intervalsPerComparison*time.Duration(settings.Cluster.Interval)),
		Peers:        settings.Peer.Roster(), Replicas: settings.Peer.Replicas,
	}, nil
}

// Found prepares the empty data directory of one of a new cluster's nodes.
func Found(settings *config.Node) error {
	c, err := ClusterConfig(settings)
	if err != nil {
		return err
	}
	return cluster.Found(c)
}

// Run serves until ctx ends, or until the node has to stop itself.
func Run(ctx context.Context, settings *config.Node) (err error) {
	n := &node{settings: settings, process: newProcess(settings.LogLevel)}
	token, err := settings.Token()
	if err != nil {
		return err
	}
	if err := n.openKeeper(); err != nil {
		return err
	}
	defer n.keepBudget()()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if err := n.join(stop); err != nil {
		return err
	}
	n.layout = n.cluster.Layout
	n.cluster.SplitLargeCommands(func(group fsm.Group) bool {
		// The commands of the other groups are small.
		return new(n.directory.Policy()).Follows(model.LargeCommands) && (group == fsm.Directory || group.Kind() == fsm.KindTorrent)
	})
	n.token = n.newOperatorToken(token)
	n.service = n.newService(token)
	n.service.AdmitOperator, n.service.SharesToken = n.token.admit, n.token.sharedWith
	// Closing the cluster fails the workers' calls, so they end at once after it.
	var workers sync.WaitGroup
	defer workers.Wait()
	defer func() { err = errors.Join(err, n.cluster.Close()) }()
	ctx, stopWorkers := context.WithCancel(ctx)
	defer stopWorkers()

	if err := n.prepareCertificate(ctx); err != nil {
		return err
	}
	closePorts, err := n.openPorts()
	if err != nil {
		return err
	}
	defer closePorts()
	if settings.PIDFile != "" {
		if err := os.WriteFile(settings.PIDFile, []byte(strconv.Itoa(os.Getpid())+"\n"), 0o600); err != nil {
			n.logger.Warn("the pid file was not written", "error", err)
		}
	}
	n.startWorkers(ctx, &workers)
	workers.Go(func() { n.keepCertificate(ctx) })
	n.logger.Info("serving", "announce", settings.Announce.Listen, "api", settings.API.Listen, "peer", settings.Peer.Listen)

	select {
	case <-ctx.Done():
		if cause := context.Cause(ctx); errors.Is(cause, pagefile.ErrUnreadable) {
			return cause
		}
		n.logger.Info("stopping")
	case <-n.cluster.Done(): // closing it returns the cause
	}
	return nil
}

// join opens the data directory and starts replicating. stop ends Run.
func (n *node) join(stop func(error)) error {
	c, err := ClusterConfig(n.settings)
	if err != nil {
		return err
	}
	peers, err := net.Listen("tcp", n.settings.Peer.Listen)
	if err != nil {
		return fmt.Errorf("peer.listen: %w", err)
	}
	n.announces = announcelog.New()
	n.identity, n.peerPort = c.Identity, uplink.Share(peers)
	c.Listener, c.Answer = n.peerPort, n.answer
	c.UpgradeHold = holdFilesOf(n.settings).read
	c.Logger, c.Metrics, c.DirectoryLease = n.logger, n.metrics, frontend.LeaseTime
	newStateMachine := pipeline.StateMachines(c.Layout, n.settings.Cluster.Policy())
	pages := pagefile.New(n.settings.DataDir, n.logger, stop)
	n.cluster, err = cluster.Start(c, func(group fsm.Group, archive fsm.Archive) fsm.StateMachine {
		m := newStateMachine(group, archive)
		if local, ok := m.(*directory.Directory); ok {
			n.directory = local
		}
		if paged, ok := m.(fsm.Paged); ok {
			paged.UsePages(pages)
		}
		return m
	})
	return err
}
