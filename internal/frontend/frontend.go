// Package frontend is the announce port. It parses a request, authenticates it
// against this node's copy of the directory, sheds it if the cluster is behind,
// submits it to the torrent's shard, and replies once it is committed and applied.
//
// Nothing on the way of an announce blocks or starts a goroutine, unless its member has download
// slots to count, a hybrid's hashes have just changed turns, or peers have just been unlisted. No request is ever logged, since its path holds a passkey.
//
// A node that is not overloaded takes a shard that has answered nothing for 0.2 s to be holding an
// election, and queues more announces for it.
package frontend

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/lanternhold/lanternhold/internal/announcelog"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/admit"
	"github.com/lanternhold/lanternhold/internal/frontend/limit"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
	"github.com/lanternhold/lanternhold/internal/frontend/terminator"
	"github.com/lanternhold/lanternhold/internal/traffic"
)

// How many announces may wait for the cluster. Package admit says who is shed as they fill.
const (
	announcesInFlightMax = 12288
	// announcesInElectionMax covers over two seconds of the peak on one of two surviving nodes.
	announcesInElectionMax = 32768
)

// electionQueueMax stays under the port's limit, past which a connection would be closed
// without even a refusal.
func electionQueueMax() int {
	connections := port.DefaultConnectionsMax()
	return min(announcesInElectionMax, connections-connections/32)
}

// Cluster is the part of a cluster.Node that the front end uses.
type Cluster interface {
	fsm.Caller
	// Submit proposes a copy of command without blocking, and calls done once.
	Submit(group fsm.Group, command []byte, done func(reply []byte, err error))
	// SubmitBy is Submit for a command that gets its place in the log by expiresAt, or none.
	SubmitBy(group fsm.Group, command []byte, expiresAt time.Time, done func(reply []byte, err error))
	// Barrier returns once this node's copy of the group is current.
	Barrier(group fsm.Group) error
	Ready() bool
	// Distance is the round trip to the farthest node, without any queueing.
	Distance() time.Duration
	// NearestTrip is the present round trip to the nearest node, queueing included.
	NearestTrip() time.Duration
	// SyncTime is how long an announce now waits for the disks of a majority.
	SyncTime() time.Duration
}

// Config describes a front end.
type Config struct {
	// Listen is the address that serves plain HTTP, if any.
	Listen string
	// TLS describes the HTTPS port, if any.
	TLS *terminator.Config
	// TrustedProxies alone may name the client to the plain port, and must do so in ProxyHeader.
	TrustedProxies []netip.Prefix
	ProxyHeader    port.AddressSource
	// BudgetBytes is port.Config's.
	BudgetBytes int64
	Layout      fsm.ShardMap
	// Admission, if set, says whose announces a shard has memory for. It must not block.
	Admission func(fsm.Group) model.Admission
	// NowMs tells the time to compare with the logs' stamps. The default is the system clock.
	NowMs func() int64
	// TellNodes, if set, gives a note to HearOfSilentProxy on every node, and returns within a few seconds.
	TellNodes func(note []byte)
	// Challenge, if set, returns the body for a path that a certificate authority checks, or nothing. It must not block.
	Challenge func(target []byte) string
	// Latest is where each member's latest announces are kept, or nil for a log that nobody reads.
	Latest *announcelog.Log
	// Traffic is where the busiest senders are counted, or nil likewise.
	Traffic *traffic.Log
	Logger  *slog.Logger          // nil for the default
	Metrics prometheus.Registerer // nil for none
}

// Server is a running front end.
type Server struct {
	directory *directory.Directory
	cluster   Cluster
	layout    fsm.ShardMap
	logger    *slog.Logger
	nowMs     func() int64
	admission func(fsm.Group) model.Admission // or nil
	challenge func(target []byte) string      // or nil

	ports
	gate        *admit.Gate
	surplus     admit.Surplus
	scrapes     *admit.Gate
	limits      *limit.Members
	fresh       freshness
	misses      chan *request
	endings     *endings
	slotTurns   slotTurns
	passkeyUses *passkeyUses
	overloads   [fsm.ShardsMax]overload
	shortages   [fsm.ShardsMax]shortage
	unlistings  [fsm.ShardsMax]unlistings
	metrics     *metrics
	latest      *announcelog.Log
	traffic     *traffic.Log
	knows       func(model.InfoHash) bool // the directory's, bound once

	proxyWarning rate.Sometimes
	census       census
	proxies      silentProxies
	deadEnds     deadEnds

	stop       context.CancelFunc
	background sync.WaitGroup
}

// Start opens the announce port. It answers "try again" until the cluster is ready.
func Start(config Config, local *directory.Directory, cluster Cluster) (*Server, error) {
	s := &Server{
		directory: local, cluster: cluster, layout: config.Layout, logger: config.Logger, admission: config.Admission, challenge: config.Challenge,
		gate: admit.NewGate(announcesInFlightMax, electionQueueMax()), scrapes: admit.NewGate(scrapesInFlightMax, 0),
		limits: limit.New(), slotTurns: newSlotTurns(), misses: make(chan *request, missesMax), metrics: newMetrics(), knows: local.Knows,
		endings: newEndings(), passkeyUses: newPasskeyUses(cluster), proxyWarning: rate.Sometimes{Interval: proxyWarningEvery},
	}
	s.traffic = cmp.Or(config.Traffic, new(traffic.Log))
	if s.latest = config.Latest; s.latest == nil {
		s.latest = announcelog.New()
	}
	if s.nowMs = config.NowMs; s.nowMs == nil {
		s.nowMs = func() int64 { return time.Now().UnixMilli() }
	}
	if s.logger == nil {
		s.logger = slog.Default()
	}
	s.proxies.tell, s.proxies.tellings = config.TellNodes, rate.NewLimiter(tellingsPerSec, tellingsBurst)
	s.fresh.start(local.Policy())

	if err := s.openPorts(&config, s.prepare, s.serve, s.logger); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	s.background.Go(func() { s.keepTime(ctx) })
	s.background.Go(func() { s.keepCurrent(ctx) })
	s.background.Go(func() { s.followDistance(ctx) })
	s.background.Go(func() { s.reportOverloads(ctx) })
	s.background.Go(func() { s.throttlePorts(ctx, s.pressure, s.logger) })
	if config.Metrics != nil {
		if err := s.register(config.Metrics); err != nil {
			_ = s.Close()
			return nil, err
		}
	}
	return s, nil
}

// keepTime does the front end's periodic work.
func (s *Server) keepTime(ctx context.Context) {
	ticker := time.NewTicker(beatEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			s.fresh.pulse(time.Now())
			s.fresh.follow(s.directory.Policy())
			s.gate.SetStarved(s.surplus.Lasts(time.Now()))
			s.gate.Adapt()
		}
	}
}

// Addr returns where the plain port listens.
func (s *Server) Addr() net.Addr { return s.port.Addr() }

// Close stops accepting and waits until every request is answered, so it comes
// before the cluster's Close. Its error is always nil.
func (s *Server) Close() error {
	s.closePorts()
	s.stop()
	s.background.Wait()
	return nil
}
