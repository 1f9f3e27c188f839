// Package api is what sites, staff, witnesses and operators ask of the cluster.
//
// Each thing that they can ask is one Operation: its route, the scope that it
// needs and its logic. The HTTP handler, the OpenAPI document, the console and
// the command line all work from those same values.
package api

import (
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/api/watchman"
	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/report"
	"github.com/lanternhold/lanternhold/internal/upkeep"
)

// Cluster is what the API needs of a node. A *cluster.Node is one.
type Cluster interface {
	fsm.Caller
	Barrier(fsm.Group) error
	Leads(fsm.Group) bool
	Ready() bool
	InService() bool
	Epoch() uint64
	Status() (overview.Status, error)
	Vouch() error
	ConfirmMove()
	WriteOff(roster.NodeID) error
}

// Config is what a Service is built from.
type Config struct {
	Cluster Cluster
	// Routine, if set, takes the place of Cluster for witnesses' reports, which no person waits for.
	Routine fsm.Caller
	// Background, if set, does so for imports and releases of held bytes.
	Background fsm.Caller
	// Directory is this node's copy.
	Directory *directory.Directory
	Layout    fsm.ShardMap
	// OperatorToken opens every route but the witnesses'. It is not in the
	// directory, so it works on a node that has no quorum or no data.
	OperatorToken string
	// AdmitOperator, if set, fails unless the cluster lets this node honour that token. With
	// offline set it needs no quorum, and otherwise it is called after a barrier on the directory.
	AdmitOperator func(offline bool) error
	// SharesToken, if set, reports whether another node last started with that token too.
	SharesToken func(node uint64) bool
	// PortSettings, if set, returns this node's.
	PortSettings func() directory.PortSettings
	// ConfigFile is this node's, for the repair commands that status shows.
	ConfigFile string
	// These serve GET /metrics, /v1/backup and /debug/pprof/.
	Metrics, Backup, Profiles http.Handler
	Logger                    *slog.Logger
	// Serving, if set, reports whether the announce ports take requests.
	Serving func() bool
	// Certificate is nil if the announce port is plain.
	Certificate *AnnounceCertificate
	// NoteConsumer, if set, is told the time up to which a reader of a stream had read.
	NoteConsumer func(stream string, atMs int64)
	// Followers serves the routes of a continuous backup.
	Followers *Followers
	// AskNodes puts a question to the announcelog.Log of every node, and reports whether all have answered.
	AskNodes func(question []byte) (answers [][]byte, complete bool)
	// AskSenders likewise has each such log searched, and AskTraffic asks each node's traffic.Log.
	AskSenders, AskTraffic func(question []byte) (answers [][]byte, complete bool)
	// AskFrontEnds gets every node's FrontEndLinks likewise, and AskToCatchUp has each make its copy of the directory current.
	AskFrontEnds, AskToCatchUp func(question []byte) (answers [][]byte, complete bool)
	// Pin is the key of the cluster's authority, for the tokens of front-end nodes.
	Pin string
	// Admission, if set, says whose announces the nodes that hold a group have memory for.
	Admission func(fsm.Group) model.Admission
	// NoteBackup, if set, is told that a backup has been stored.
	NoteBackup func()
	// Outboxes, if set, has reads of totals wait for the announces that are on their way.
	Outboxes *OutboxWatch
	// BudgetBytes is this node's memory budget, or zero if it has none.
	BudgetBytes int64
	// NowMs tells the time by which the logs are stamped. It has no default, since this machine's clock may be wrong.
	NowMs func() int64
}

// Service runs operations on one node.
type Service struct {
	Config
	// Upkeep knows only this node, until its fields are set.
	Upkeep *upkeep.Memory

	reports    *report.Maker
	operator   directory.SecretHash
	rooms      *rooms
	bodies     *bodyClasses
	down       *sync.Map // see reader
	lastCounts watchman.Counts
	files      witnessFiles
	divided    *dividedWindows
	// failedPolls says, for each torrent shard, whether the last call for a witness's poll failed.
	failedPolls *sync.Map
	// erasedThrough is the last unlisting that finishErasures has seen to.
	erasedThrough *atomic.Uint64
	repairs       *repairWatch
}

// New returns a Service. Call Run too.
func New(config Config) *Service {
	if config.NoteConsumer == nil {
		config.NoteConsumer = func(string, int64) {}
	}
	s := &Service{Config: config, operator: directory.HashSecret(config.OperatorToken), rooms: newRooms(), down: new(sync.Map),
		lastCounts: make(watchman.Counts, config.Layout().MemberShards), files: newWitnessFiles(), divided: new(dividedWindows), failedPolls: new(sync.Map),
		erasedThrough: new(atomic.Uint64), repairs: new(repairWatch), bodies: newBodyClasses(config.BudgetBytes)}
	s.Upkeep, s.reports = &upkeep.Memory{Steps: upkeep.Steps{Logger: s.Logger}}, &report.Maker{Make: s.makeReport}
	return s
}

// callEach runs the same operation on every one of the groups.
func callEach[M, Req, Resp any](s *Service, groups []fsm.Group, op *fsm.Op[M, Req, Resp], request *Req) ([]Resp, error) {
	return fanout.Each(groups, func(group fsm.Group) (Resp, error) { return op.Call(s.Cluster, group, request) })
}

// eachTorrentShard is each for shards that together held every torrent when they answered.
func eachTorrentShard[Answer any](s *Service, ask func(fsm.Group) (Answer, error)) ([]Answer, error) {
	return fsm.Steady(s.Layout, func() ([]Answer, error) { return fanout.Each(s.Layout.TorrentGroups(), ask) })
}
