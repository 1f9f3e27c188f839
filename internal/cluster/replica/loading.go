package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Loading its shards is most of a node's start. A replica votes and acknowledges without its Machine,
// so two kinds of load are put off, on which nothing but time depends:
//
//   - A node that was away for long first hears whether its leaders' logs still continue its own. If one
//     does not, a snapshot will come, and the replica's own is never loaded.
//   - While no node is in service, each first loads the shards that it is to lead.

const (
	// briefAbsence is about what a leader's log holds for an absent follower at the highest rates.
	briefAbsence = 10 * time.Second
	// hearingTime is ample for a node that has started to hear from the leaders that there are.
	hearingTime = time.Second
	// loadDelayMax ends the wait for a snapshot that does not come. A child's vote may wait for its parent's load.
	loadDelayMax = 2 * time.Minute
)

// unloaded is the state of a replica that has not yet given its Machine the snapshot on its disk.
type unloaded struct {
	// found is where the log ended at the start, and wasAway is set if that entry was older than briefAbsence.
	found   position
	wasAway bool
	// applies are Raft's messages with the entries that follow the snapshot.
	applies []*raftpb.Message
}

// prepareLoad ends a replica's reopening. Its log's last stamp is lastAtMs.
func (r *replica) prepareLoad(lastAtMs int64) {
	r.marks = [2]uint64{r.state.Commit, r.state.Commit} // so that it lags until it has applied its log
	r.unloaded = &unloaded{found: r.log.last(), wasAway: r.host.now.UnixMs-lastAtMs > briefAbsence.Milliseconds()}
	if roster.KeptEverywhere(r.group.name) {
		r.load()
	}
}

// load leaves it to the caller to drain Raft.
func (r *replica) load() {
	r.restore(r.state.Snapshot.Index)
	r.pruneAfterSync() // A crash may have cut the last pruning short.
	r.applyPutOff()
}

func (r *replica) applyPutOff() {
	applies := r.unloaded.applies
	r.unloaded = nil
	for _, m := range applies {
		r.apply(m)
	}
}

// putsOff takes committed entries while the load can wait. It cannot for a change of members or a split.
func (r *replica) putsOff(m *raftpb.Message) bool {
	if r.unloaded == nil {
		return false
	}
	if !r.awaitsParent() && (r.lead != nil || slices.ContainsFunc(m.GetEntries(), reshapes)) {
		r.load()
		return false
	}
	r.unloaded.applies = append(r.unloaded.applies, m)
	return true
}

func reshapes(entry *raftpb.Entry) bool {
	for command := range openEntry(entry).commands.items() {
		if fsm.IsSplit(command) {
			return true
		}
	}
	return entry.GetType() != raftpb.EntryNormal
}

// skipLoad lets a leader's snapshot, which holds all the entries that were put off, take the place of the replica's own.
func (r *replica) skipLoad() {
	if r.unloaded == nil {
		return
	}
	r.host.counters[loadsSkipped]++
	for _, m := range r.unloaded.applies {
		for _, response := range m.GetResponses() {
			_ = r.node.Step(response) // Local messages cannot fail.
		}
	}
	r.unloaded = nil
}

// tickLoads begins the loads that are due, and first those of the shards that this node is to lead.
func (h *Host) tickLoads() {
	if r := h.groupByName[fsm.Roster].replica; r != nil && r.restoring() && h.awake < hearingTime {
		return // It is about to say which those are.
	}
	leadersBusy := false
	for _, leaders := range [...]bool{true, false} {
		givesWay := leadersBusy && !h.readiness.caughtUp && !h.relieved()
		for _, g := range h.groups {
			r := g.replica
			if r == nil || r.awaitsParent() || roster.KeptEverywhere(g.name) || leaders != (r.lead != nil || r.firstChoice() == h.config.Self) {
				continue
			}
			if r.unloaded != nil && (r.lead != nil || h.awake > loadDelayMax || !givesWay && !r.expectsSnapshot()) {
				if r.load(); r.node != nil {
					r.drain()
				}
			}
			leadersBusy = leadersBusy || r.unloaded == nil && r.lagging() && r.applied < r.handed.Index
		}
	}
}

// expectsSnapshot reports whether a leader is ahead of the log that was found, or may be, and has sent nothing that continues it.
func (r *replica) expectsSnapshot() bool {
	h, found := r.host, r.unloaded.found
	if !r.unloaded.wasAway || r.log.last() != found {
		return false
	}
	if leader := r.group.route.leader; leader != 0 && h.reachable(leader) {
		return h.reportOf(leader, r.group).Applied > found.Index
	}
	return h.awake < hearingTime && slices.ContainsFunc(h.peers, func(p *peer) bool { return !h.reachable(p.id) })
}
