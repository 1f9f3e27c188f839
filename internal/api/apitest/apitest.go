// Package apitest serves the API and the console over the real state machines,
// held in memory, for tests.
package apitest

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/lanternhold/lanternhold/internal/announcelog"
	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apiport"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/console"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
	"github.com/lanternhold/lanternhold/internal/offline/truth"
	"github.com/lanternhold/lanternhold/internal/traffic"
)

// The operator's token, and the window and interval.
const (
	Token      = "the-operator's-token-for-tests"
	IntervalMs = 30 * 60 * 1000
)

// Site is one node of a cluster whose time moves only when its Engine is told.
type Site struct {
	Engine  *backtest.Engine
	Service *api.Service
	URL     string
	// Client holds the operator's token.
	Client *client.Client
	// CutOff takes the node's quorum away, and leaves it waiting to be vouched for.
	CutOff atomic.Bool
	// Lag, if set, is what the next barrier has to catch up on.
	Lag atomic.Pointer[func()]
	// Restores counts how often the cluster has pretended to be restored from a backup.
	Restores atomic.Uint64
	// Down, if set, is a group that has no majority.
	Down atomic.Pointer[fsm.Group]
	// EditStatus, if set, changes the status of a sound cluster.
	EditStatus atomic.Pointer[func(*overview.Status)]
	// NoPermits has Deliver convict as it is done below level 3.
	NoPermits bool
	// Announces and Traffic stand in for the front end's.
	Announces *announcelog.Log
	Traffic   traffic.Log

	census    api.Census
	delivered map[fsm.Group]uint64 // by Deliver
}

// Start serves an empty cluster.
func Start(t testing.TB) *Site {
	t.Helper()
	return StartUnder(t, model.DefaultPolicy)
}

// StartUnder serves an empty cluster that was founded with another policy.
func StartUnder(t testing.TB, founding func(windowMs, intervalMs int64) model.Policy) *Site {
	t.Helper()
	s := start(t, founding)
	if err := s.Engine.Advance(1_800_000_000_000); err != nil {
		t.Fatal(err)
	}
	return s
}

// StartWithCheats serves a community after a simulated day, with audits, in which
// a ring and some fakers have been at work. It also returns the truth.
func StartWithCheats(t testing.TB) (*Site, []truth.Member) {
	t.Helper()
	return StartAfter(t, "fakers+ring-everywhere", 250, 48*IntervalMs)
}

// StartAfter is StartWithCheats for any scenario.
func StartAfter(t testing.TB, name string, members int, durationMs int64) (*Site, []truth.Member) {
	t.Helper()
	return StartAfterUnder(t, model.DefaultPolicy, name, members, durationMs)
}

// StartAfterUnder is StartAfter for a cluster that was founded with another policy.
func StartAfterUnder(t testing.TB, founding func(windowMs, intervalMs int64) model.Policy, name string, members int, durationMs int64) (*Site, []truth.Member) {
	t.Helper()
	s := start(t, founding)
	scenario, err := simulate.Find(name)
	if err != nil {
		t.Fatal(err)
	}
	scenario.Members, scenario.DurationMs, scenario.IntervalMs = members, durationMs, IntervalMs
	outcome, err := simulate.Run(t.Context(), simulate.Config{Scenario: scenario, Seed: 1, Auditor: s.Engine})
	if err != nil {
		t.Fatal(err)
	}
	return s, outcome.Members
}

func start(t testing.TB, founding func(windowMs, intervalMs int64) model.Policy) *Site {
	inMemory := func(fsm.Group) fsm.Archive { return new(fsm.MemoryArchive) }
	engine, err := backtest.New(backtest.Options{WindowMs: IntervalMs, IntervalMs: IntervalMs, Founding: founding, Archives: inMemory})
	if err != nil {
		t.Fatal(err)
	}
	s := &Site{Engine: engine, Announces: announcelog.New()}
	stub := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "stub") })
	s.Service = api.New(api.Config{
		Cluster: node{s}, Directory: engine.Directory(), Layout: engine.Layout, OperatorToken: Token, ConfigFile: "/etc/lanternhold/node.toml",
		Metrics: stub, Backup: stub, Profiles: stub, Logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelError})),
		NowMs: engine.NowMs, AskNodes: asOneNode(s.Announces.Answer), AskSenders: asOneNode(s.Announces.Find),
		AskTraffic: asOneNode(func(question []byte) ([]byte, error) { return s.Traffic.Answer(engine.NowMs()/1000, question) }),
	})
	server := httptest.NewUnstartedServer(nil)
	server.Config = s.Service.Server(console.New(s.Service))
	server.Listener = apiport.Listener{Listener: server.Listener}
	server.Start()
	t.Cleanup(server.Close)
	s.URL = server.URL
	s.Client = s.ClientOf(t, Token)
	return s
}

// ClientOf returns a client that holds the given token and does not retry.
func (s *Site) ClientOf(t testing.TB, token string) *client.Client {
	c, err := client.New([]string{s.URL}, token)
	if err != nil {
		t.Fatal(err)
	}
	c.RetryTimeout = 0
	t.Cleanup(c.Close)
	return c
}

// VoidRevoked does the member shards' housekeeping, which voids revoked hosts' evidence.
func (s *Site) VoidRevoked(t testing.TB) {
	t.Helper()
	for _, group := range backtest.Layout.MemberGroups() {
		err := pipeline.SetPolicy(s.Engine.Caller(), group, new(s.Engine.Directory().Policy()))
		if err = errors.Join(err, pipeline.Tend(s.Engine.Caller(), backtest.Layout, group)); err != nil {
			t.Fatal(err)
		}
	}
}

// Call runs an operation that must succeed, as the operator.
func Call[Req, Resp any](t testing.TB, s *Site, op *api.Operation[Req, Resp], request Req) Resp {
	t.Helper()
	response, err := op.Call(t.Context(), s.Client, &request)
	if err != nil {
		t.Fatalf("%s: %v", op.Name, err)
	}
	return response
}

// node implements api.Cluster. It has no roster.
type node struct{ *Site }

func (n node) Barrier(group fsm.Group) error {
	if catchUp := n.Lag.Swap(nil); catchUp != nil {
		(*catchUp)()
	}
	if group == fsm.Roster && !n.CutOff.Load() {
		return nil // the status is always current
	}
	return n.reach(group)
}

func (n node) reach(group fsm.Group) error {
	if down := n.Down.Load(); n.CutOff.Load() || group == fsm.Roster || down != nil && *down == group {
		return fsm.ErrUnavailable
	}
	return nil
}

func (n node) Propose(group fsm.Group, command []byte) ([]byte, error) {
	if err := n.reach(group); err != nil {
		return nil, err
	}
	return n.Engine.Caller().Propose(group, command)
}

func (n node) Query(group fsm.Group, query []byte) ([]byte, error) {
	if err := n.reach(group); err != nil {
		return nil, err
	}
	return n.Engine.Caller().Query(group, query)
}

func (n node) Leads(fsm.Group) bool { return n.Ready() }
func (n node) InService() bool      { return n.Ready() }
func (n node) Ready() bool          { return !n.CutOff.Load() }
func (n node) Epoch() uint64        { return n.Restores.Load() }

func (node) ConfirmMove() {}

func (node) WriteOff(id roster.NodeID) error {
	return fsm.Refuse(fsm.Conflict, "no shard on this node waits for node %d to be written off", id)
}

func (n node) Vouch() error {
	n.CutOff.Store(false)
	return nil
}

func (n node) Status() (overview.Status, error) {
	status := overview.Status{Self: 1, Ready: n.Ready(), FullyReplicated: n.Ready(), Replicas: roster.VotersMin}
	var replicas []overview.MemberStatus
	var leader roster.NodeID
	for id := roster.NodeID(1); id <= 3; id++ {
		status.Nodes = append(status.Nodes, overview.NodeStatus{
			Node: roster.Node{ID: id, Addr: "node:7003"}, Reachable: n.Ready() || id == 1, NeedsVouch: !n.Ready() && id == 1,
			DiskSpace: overview.DiskSpace{DiskFreeBytes: 3 << 38, DiskTotalBytes: 1 << 40},
		})
		replicas = append(replicas, overview.MemberStatus{Node: id, Voter: true})
		if n.Ready() {
			replicas[id-1].Trust, replicas[id-1].KeepsUp, leader = overview.Current, true, 1
		}
	}
	for _, group := range backtest.Layout.Groups() {
		status.Groups = append(status.Groups, overview.GroupStatus{Name: group.String(), Leader: leader, Replicas: replicas})
	}
	if edit := n.EditStatus.Load(); edit != nil {
		(*edit)(&status)
	}
	return status, nil
}
