package api

import (
	"bytes"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

type taskRequest struct {
	model.Offer
	Status   model.HostStatus `json:"status"`
	WantTime bool             `json:"want_time" help:"Asks for now_ms in the reply."`
}

type taskReply struct {
	Assignments   []model.Task                   `json:"assignments"`
	Shapes        map[model.InfoHash]model.Shape `json:"shapes,omitempty" help:"Those of the trials' torrents, since a trial needs no piece hashes."`
	IntervalMs    int64                          `json:"interval_ms"`
	NowMs         int64                          `json:"now_ms" help:"The log's time during this request, by which reports are to be stamped, or zero."`
	TorrentShards int                            `json:"torrent_shards" help:"How many there are. Events that are sent apart for each do not wait for one that is away."`
	Unanswered    []int                          `json:"unanswered_shards,omitempty" help:"The torrent shards that did not answer in time. Their tasks are left out, and are not over."`
	Canaries      bool                           `json:"canaries,omitempty" help:"Asks the machine to offer ports for canaries."`
	BytesPerSec   int64                          `json:"bytes_per_sec,omitempty" help:"The cluster's cap on the bandwidth of the tasks that the machine begins from now on."`
}

var witnessTasks = operation("witness.tasks", "POST /v1/witness/tasks", ScopeWitness,
	"Take or renew this machine's lease, offer its witnesses, and fetch their tasks. Status 409 means that another process has the lease.",
	func(c call, r *taskRequest) (taskReply, error) { return c.tasks(r) })

func (c call) tasks(r *taskRequest) (taskReply, error) {
	policy := c.Directory.Policy()
	// A shorter interval shortens the deadlines later, and witnesses must keep its pace by then.
	reply := taskReply{IntervalMs: policy.AnnounceIntervalMs()}
	host, err := c.Directory.Host(c.who.host)
	if err != nil {
		return reply, err
	}
	if heartbeatDue(&host, r, &policy, c.NowMs()) {
		if host, err = c.heartbeat(r, &host, &policy); err != nil {
			return reply, err
		}
		reply.NowMs = host.LastSeenMs
	}
	if policy.Follows(model.ClosedAudits) && host.Host.Status.Process != r.Status.Process {
		return reply, fsm.Refuse(fsm.Conflict, "another process, at %v, holds the lease of witness machine %d; give each host a token of its own", host.Addrs(), host.ID)
	}
	var layout fsm.Layout
	lists, err := fsm.Steady(c.Layout, func() (map[int]torrent.TaskList, error) {
		layout = c.Layout()
		return c.taskLists(host.ID, &policy)
	})
	reply.gather(layout, lists)
	reply.Assignments = slices.DeleteFunc(reply.Assignments, func(task model.Task) bool {
		return task.Kind.NeedsLevel() > r.Status.Level || host.Host.MayHaveBegun(&task.Assignment)
	})
	reply.Shapes = c.shapesOf(reply.Assignments)
	reply.Canaries = wantsCanaries(&policy) && !r.Status.Capped() && host.TakesWork()
	reply.BytesPerSec = host.Control.BytesPerSec
	return reply, err
}

// gather takes the shards' tasks. A witness places torrents by a plain modulus, so
// during a doubling each shard that has yet to split is shown as both its halves.
func (r *taskReply) gather(layout fsm.Layout, lists map[int]torrent.TaskList) {
	r.TorrentShards = layout.Modulus()
	for residue := range r.TorrentShards {
		r.Assignments = append(r.Assignments, lists[residue]...)
		if _, answered := lists[layout.Holder(residue).Index()]; !answered {
			r.Unanswered = append(r.Unanswered, residue)
		}
	}
}

// taskLists returns a machine's tasks by torrent shard.
func (s *Service) taskLists(host model.HostID, policy *model.Policy) (map[int]torrent.TaskList, error) {
	if !policy.Follows(model.DrawnPieces) {
		return askPromptShards(s, torrent.Tasks, &torrent.TasksRequest{Host: host})
	}
	answers, err := askPromptShards(s, torrent.TasksWithLeft, &torrent.TasksRequest{Host: host})
	lists := make(map[int]torrent.TaskList, len(answers))
	for shard, tasks := range answers {
		lists[shard] = torrent.TaskList(tasks)
	}
	return lists, err
}

// slowShardWait is how much longer a poll waits for those whose last call failed.
// One that is only slow is waited for, since its deadlines run.
const slowShardWait = time.Second

// askPromptShards returns the torrent shards' answers by index. It fails only if none answers, so that
// one which is away holds up no other.
func askPromptShards[Req, Resp any](s *Service, op *fsm.Op[*torrent.Shard, Req, Resp], request *Req) (_ map[int]Resp, failure error) {
	type answer struct {
		shard int
		reply Resp
		err   error
	}
	shards := s.Layout.TorrentGroups()
	answers, answered := make(chan answer, len(shards)), map[int]Resp{}
	sound := map[int]bool{}
	for i, shard := range shards {
		if failed, _ := s.failedPolls.Load(shard); failed != true {
			sound[i] = true
		}
		go func() {
			reply, err := op.Call(s.Cluster, shard, new(*request))
			s.failedPolls.Store(shard, err != nil)
			answers <- answer{i, reply, err}
		}()
	}
	var late <-chan time.Time
	for range shards {
		select {
		case <-late:
			return answered, nil
		case a := <-answers:
			delete(sound, a.shard)
			if failure = a.err; failure == nil {
				answered[a.shard] = a.reply
			}
		}
		if late == nil && len(answered) > 0 && len(sound) == 0 {
			late = time.After(slowShardWait)
		}
	}
	if len(answered) == 0 {
		return nil, failure
	}
	return answered, nil
}

func (c call) shapesOf(tasks []model.Task) map[model.InfoHash]model.Shape {
	shapes := map[model.InfoHash]model.Shape{}
	for i := range tasks {
		if t, err := c.torrent(tasks[i].InfoHash); err == nil && tasks[i].Kind == model.AuditTrial {
			shapes[t.InfoHash] = model.Shape{Size: t.Size, PieceLength: t.PieceLength}
		}
	}
	return shapes
}

// heartbeatDue also holds whenever this node's clock is far from the log's, either way.
// The witness then gets the log's time with every reply.
func heartbeatDue(host *directory.WitnessHost, r *taskRequest, policy *model.Policy, nowMs int64) bool {
	sinceMs := nowMs - host.LastSeenMs
	return r.WantTime || sinceMs < 0 || sinceMs >= directory.HeartbeatMs(policy) ||
		!bytes.Equal(codec.Encode(&r.Offer), codec.Encode(&host.Offer)) ||
		policy.Follows(model.ClosedAudits) && host.Host.Status.Process != r.Status.Process
}

// heartbeat logs the request, and returns the host as it then stands.
func (c call) heartbeat(r *taskRequest, before *directory.WitnessHost, policy *model.Policy) (host directory.WitnessHost, err error) {
	lease := directory.LeaseRequest{Beat: directory.Beat{Host: c.who.host, Offer: r.Offer}, Status: r.Status}
	switch {
	case policy.Follows(model.StormTours):
		served := directory.ServedLeaseRequest{LeaseRequest: lease}
		if before.Host.Status.Process != r.Status.Process && c.leaseHasLapsed(before, policy) {
			served.LapsedAtMs = before.LastSeenMs
		}
		_, err = directory.RenewServedLease.Call(c.Cluster, fsm.Directory, &served)
	case policy.Follows(model.ClosedAudits):
		_, err = directory.RenewLease.Call(c.Cluster, fsm.Directory, &lease)
	default:
		_, err = directory.Heartbeat.Call(c.Cluster, fsm.Directory, &lease.Beat)
	}
	if err != nil {
		return host, err
	}
	if err := c.Cluster.Barrier(fsm.Directory); err != nil {
		return host, err
	}
	return c.Directory.Host(c.who.host)
}

// leaseHasLapsed reports whether some torrent shard has served for a lease's length since the holder was seen.
func (s *Service) leaseHasLapsed(host *directory.WitnessHost, policy *model.Policy) bool {
	times, _ := askPromptShards(s, torrent.ReadServedTime, &model.Period{FromMs: host.LastSeenMs}) // with no answer it has not
	for _, served := range times {
		if served.UpTo(s.NowMs()) > directory.LeaseMs(policy) {
			return true
		}
	}
	return false
}
