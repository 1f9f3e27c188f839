package cluster

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/cluster/transfer"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// These are chosen so that a group without a leader, or a silent node, delays the other groups' entries by little.
const (
	// confirmWaitMax is how long a node waits for its barriers, before it gives what it has.
	confirmWaitMax = 800 * time.Millisecond
	// holderSilenceMax gives another node up for one request.
	holderSilenceMax = confirmWaitMax + 700*time.Millisecond
)

// LogsBytesMax bounds an encoded Logs: the tails of the most nodes that a cluster can have.
const LogsBytesMax = 16 << 30

// LogRequest asks for the entries that the groups have committed since.
type LogRequest struct {
	// After has the last entry that the reader has of each group.
	After map[fsm.Group]fsm.Stamp
	// StoredMs is the last moment to which the reader's backup can be restored, or zero.
	StoredMs int64
	// Epoch is that of the entries in After, or zero if the cluster may be too old to take it. It travels beside the coded form.
	Epoch uint64
	// Padded asks for empty records before the reply, while entries are on their way to the node. It travels beside too.
	Padded bool
	// Arriving, unless nil, is called as they come, from any goroutine and perhaps after the reply. If it fails, their transfer ends.
	Arriving func() error
}

// Code implements codec.Value.
func (r *LogRequest) Code(c *codec.Coder) {
	codec.Version(c, "request for logs", 1)
	codec.Map(c, &r.After, codec.Uint[fsm.Group], codeStamp)
	codec.Int(c, &r.StoredMs)
}

// Logs answers a LogRequest.
type Logs struct {
	Cluster, Epoch uint64
	Level          model.Level
	Layout         fsm.Layout
	// AskedAtMs is the cluster's time before any group was asked.
	AskedAtMs int64
	// ClosedMs is the causal time then. A confirmed excerpt has all its group's causes of any entry up to that millisecond.
	ClosedMs int64
	// Excerpts has one for each group but the roster.
	Excerpts []replica.Excerpt
}

// Code implements codec.Value.
func (l *Logs) Code(c *codec.Coder) {
	codec.Version(c, "logs", 1)
	codec.Uint(c, &l.Cluster)
	codec.Uint(c, &l.Epoch)
	codec.Uint(c, &l.Level)
	l.Layout.Code(c)
	codec.Int(c, &l.Layout.Splits)
	codec.Int(c, &l.AskedAtMs)
	codec.Int(c, &l.ClosedMs)
	codec.Slice(c, &l.Excerpts)
}

// tailRequest is one node's part of a LogRequest.
type tailRequest struct {
	LogRequest
	closedMs int64
	// earlier asks for the entries up to those of After instead. It needs TailsOutlastRestarts.
	earlier bool
}

func (r *tailRequest) Code(c *codec.Coder) {
	r.LogRequest.Code(c)
	codec.Int(c, &r.closedMs)
	if codec.Tail(c, r.earlier) {
		codec.Bool(c, &r.earlier)
	}
}

// forNoGroup returns a copy to which groups can be added.
func (r *tailRequest) forNoGroup() *tailRequest {
	return &tailRequest{LogRequest: LogRequest{After: map[fsm.Group]fsm.Stamp{}, StoredMs: r.StoredMs, Arriving: r.Arriving}, closedMs: r.closedMs}
}

type excerpts = codec.List[replica.Excerpt, *replica.Excerpt]

// FollowedToMs returns the last StoredMs that any node has passed on to this one, or zero.
func (n *Node) FollowedToMs() int64 { return n.followedToMs.Load() }

// followLeaseMore is how much longer than an announce a follower is served by an old copy of the directory. It is
// chosen to cover one request that waits for the directory in vain, and a round after that.
const followLeaseMore = 6 * time.Second

// TrustsDirectoryForLogs reports whether this node's copy of the directory is recent enough to admit a follower
// by itself. Announces are acknowledged for a while without the directory, and those must reach the backup.
func (n *Node) TrustsDirectoryForLogs() bool {
	at := n.directoryReadAt.Load()
	return at != nil && time.Since(*at) < n.config.DirectoryLease+followLeaseMore
}

// HearBackup tells all nodes how far a backup has got. It needs no quorum, since replicas in doubt may be waiting for that.
func (n *Node) HearBackup(request *LogRequest) {
	e := n.engine.Load()
	if !e.knowsEpoch() || request.Epoch != n.Epoch() {
		return
	}
	positions := replica.BackupPositions{}
	for _, group := range n.Layout().Groups() {
		positions[group] = request.After[group]
	}
	e.inbox.enqueue(func() { e.host.HearBackup(positions) })
}

// Logs gathers every group's entries from the tails of its replicas. It logs nothing and holds nothing back.
func (n *Node) Logs(request *LogRequest) (*Logs, error) {
	return fsm.Steady(n.Layout, func() (*Logs, error) { return n.gatherLogs(request) })
}

func (n *Node) gatherLogs(request *LogRequest) (*Logs, error) {
	e := n.engine.Load()
	logs := &Logs{Cluster: n.ClusterID(), Level: n.Level(), Layout: n.Layout()}
	status, err := ask(e, func(h *replica.Host) replica.Status {
		logs.AskedAtMs, logs.ClosedMs = h.KeepTail(), h.CloseMoment()
		return h.Status()
	})
	if err != nil {
		return nil, err
	}
	logs.Excerpts = e.searchTails(&tailRequest{LogRequest: *request, closedMs: logs.ClosedMs}, &status)
	e.observe(logs.Reached())
	if !e.knowsEpoch() || !slices.ContainsFunc(logs.Excerpts, func(x replica.Excerpt) bool { return x.Confirmed }) {
		return nil, fmt.Errorf("%w: this node reaches no leader", fsm.ErrUnavailable)
	}
	logs.Epoch = n.Epoch()
	return logs, nil
}

// Reached returns the causal time of the latest entry in any group.
func (l *Logs) Reached() (latest replica.CausalTime) {
	for _, x := range l.Excerpts {
		latest = max(latest, x.Reached)
	}
	return latest
}

// observe returns once the Host has reached a causal time, or has stopped.
func (e *engine) observe(t replica.CausalTime) {
	_, _ = ask(e, func(h *replica.Host) bool {
		h.Observe(t)
		return true
	})
}

// tailSearch looks for one group's entries on one node after another.
type tailSearch struct {
	best    replica.Excerpt
	holders []roster.NodeID // yet to be asked
}

// newTailSearch begins with this node, and then the leader.
func newTailSearch(g *replica.GroupStatus, self roster.NodeID) *tailSearch {
	s := &tailSearch{best: replica.Excerpt{Group: g.Group}}
	for _, r := range g.Replicas {
		if r.Trust == replica.Current {
			s.holders = append(s.holders, r.Node)
		}
	}
	for _, first := range []roster.NodeID{g.Leader, self} {
		if i := slices.Index(s.holders, first); i > 0 {
			s.holders = slices.Insert(slices.Delete(s.holders, i, i+1), 0, first)
		}
	}
	return s
}

// consider keeps entries before any other finding, since that would cost the backup a new base.
func (s *tailSearch) consider(x replica.Excerpt) {
	continued, hadContinued := x.Finding == replica.Continued, s.best.Finding == replica.Continued
	switch {
	case continued && x.Confirmed:
		s.best, s.holders = x, nil
	case continued && len(x.Entries) >= len(s.best.Entries), !hadContinued && x.Confirmed && x.Finding > s.best.Finding:
		s.best = x
	}
}

func (e *engine) searchTails(request *tailRequest, status *replica.Status) (found []replica.Excerpt) {
	searches := map[fsm.Group]*tailSearch{}
	for i := range status.Groups {
		if g := &status.Groups[i]; g.Group != fsm.Roster {
			searches[g.Group] = newTailSearch(g, status.Self)
			if s := searches[g.Group]; g.Leader == 0 { // no other node could confirm it either
				s.holders = s.holders[:min(1, len(s.holders))]
			}
		}
	}
	for _, node := range status.Nodes {
		if node.Reachable && node.ID != status.Self {
			// Every node keeps its tail and shows the lag, since the reader may turn to any.
			go e.readTailsOf(node.ID, request.forNoGroup())
		}
	}
	for began := time.Now(); time.Since(began) < holderSilenceMax; {
		if !e.askHolders(request, searches) {
			break
		}
	}
	for _, g := range status.Groups {
		if s := searches[g.Group]; s != nil {
			found = append(found, s.best)
		}
	}
	return found
}

// askHolders asks the next node of each search, and reports whether there was any.
func (e *engine) askHolders(request *tailRequest, searches map[fsm.Group]*tailSearch) bool {
	parts := map[roster.NodeID]*tailRequest{}
	for group, s := range searches {
		if len(s.holders) == 0 {
			continue
		}
		if parts[s.holders[0]] == nil {
			parts[s.holders[0]] = request.forNoGroup()
		}
		parts[s.holders[0]].After[group], s.holders = request.After[group], s.holders[1:]
	}
	answers := make(chan excerpts, len(parts))
	for holder, part := range parts {
		go func() { answers <- e.readTailsOf(holder, part) }()
	}
	for range parts {
		for _, x := range <-answers {
			if s := searches[x.Group]; s != nil {
				s.consider(x)
			}
		}
	}
	return len(parts) > 0
}

// readTailsOf returns nothing if the node fails or falls silent.
func (e *engine) readTailsOf(holder roster.NodeID, request *tailRequest) excerpts {
	if holder == e.node.self.ID {
		return e.readTails(request)
	}
	found, _ := e.fetchTails(holder, request)
	return found
}

// fetchTails also reports whether the other node answered.
func (e *engine) fetchTails(holder roster.NodeID, request *tailRequest) (excerpts, bool) {
	answer := make(chan excerpts, 1)
	heard := noticing{arriving: request.Arriving}
	go func() {
		defer close(answer)
		var found excerpts
		if e.transferWith(holder, transfer.Request{Purpose: transfer.Tails, Group: fsm.Directory, Note: codec.Encode(request)}, func(conn *transfer.Conn) error {
			record, err := disk.ReadRecord(io.TeeReader(conn, &heard), nil, LogsBytesMax)
			if err == nil {
				_, err = io.Copy(io.Discard, conn)
			}
			if err != nil {
				return err
			}
			return codec.Decode(record, &found)
		}) == nil {
			answer <- found
		}
	}()
	for {
		select {
		case found, ok := <-answer:
			return found, ok
		case <-time.After(holderSilenceMax):
			if !heard.Swap(false) {
				return nil, false
			}
		}
	}
}

// noticing is set by each write.
type noticing struct {
	atomic.Bool
	arriving func() error
}

func (n *noticing) Write(p []byte) (_ int, err error) {
	if n.Store(true); n.arriving != nil {
		err = n.arriving()
	}
	return len(p), err
}

// writeTails answers another node's readTailsOf.
func (e *engine) writeTails(note []byte, w io.Writer) error {
	var request tailRequest
	if err := codec.Decode(note, &request); err != nil {
		return err
	}
	return disk.WriteRecord(w, codec.Encode(new(e.readTails(&request))))
}

// readTails reads this node's own tail, for the groups that the request names.
func (e *engine) readTails(wanted *tailRequest) excerpts {
	if wanted.earlier {
		found, _ := ask(e, func(h *replica.Host) excerpts { return h.ReadTailThrough(wanted.After) }) // a node that has stopped has nothing
		return found
	}
	if wanted.StoredMs != 0 {
		e.node.followedToMs.Store(wanted.StoredMs)
	}
	e.observe(replica.StartOf(wanted.closedMs + 1))
	passed := make(chan fsm.Group, len(wanted.After))
	for group := range wanted.After {
		e.inbox.submit(request{group: group, kind: replica.Barrier, expiresAt: replica.Never, done: func(_ []byte, err error) {
			if err != nil {
				group = fsm.Roster
			}
			passed <- group
		}}, nil)
	}
	waiting, cancel := context.WithTimeout(e.ctx, confirmWaitMax)
	defer cancel()
	confirmed := map[fsm.Group]bool{}
	for range wanted.After {
		select {
		case group := <-passed:
			confirmed[group] = true
		case <-waiting.Done():
		}
	}
	found, _ := ask(e, func(h *replica.Host) (found excerpts) { // a node that has stopped has nothing
		h.KeepTail()
		for group, after := range wanted.After {
			x := h.ReadTail(group, after)
			x.Confirmed = confirmed[group] && x.Finding != replica.NotHeld
			found = append(found, x)
		}
		return found
	})
	return found
}
