package replica

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Raft's flow control, for each follower of each group.
const (
	appendBytesMax      = 1 << 20
	inflightMessagesMax = 1 << 16 // so that a copy of the directory follows for hours with a full disk
	inflightBytesMax    = 16 << 20
	// shardInflightBytesMax is less, since a follower that catches up is sent so much in one turn.
	// Measured: 16 MiB held the leader's other work up for 114 ms. This allows 20 MB/s at 100 ms.
	shardInflightBytesMax = 2 << 20
	// applyingBytesMax bounds the entries queued on a group's Executor.
	applyingBytesMax = 4 << 20
	// unappliedBytesMax bounds those that wait behind them. Past it a follower
	// takes no more, and catches up later like one that was cut off.
	unappliedBytesMax = backlogBytesMax + 2*RequestBytesMax
)

// markInterval is how far back a replica looks to tell whether it is keeping up.
const markInterval = 500 * time.Millisecond

// replica is one life of this node's copy of a group.
type replica struct {
	host     *Host
	group    *group
	state    state // as it will be once the Log has caught up
	log      memoryLog
	node     *raft.RawNode // nil while in doubt
	lead     *leadership   // nil unless leading
	recovery recovery
	timer    electionTimer

	suspensions suspensions

	// handed describes the Machine as it will be after the work now queued on the
	// Executor, and applied is the index that it has really reached.
	handed  checkpoint
	applied uint64
	worker  *worker
	// unloaded is nil unless the Machine has yet to be given the snapshot that was found at the start.
	unloaded *unloaded
	// stateBytes is the size of its last record's State.
	stateBytes int
	// spareReplies is an empty buffer for the next entries' replies.
	spareReplies packed
	// marks holds the commit index at the last two multiples of markInterval.
	marks    [2]uint64
	markedAt time.Duration
	// swamped is set if more than unappliedBytesMax waited at the last mark.
	swamped bool
	// appliesLateUntil is a moment after its Machine last kept awaited entries waiting.
	appliesLateUntil time.Duration

	// synced is what it can acknowledge again without its disk.
	synced syncedLog

	// lastSplit is the Machine's, and children are the shards split off it that still need its log.
	lastSplit int
	children  []*group
	// splitAt is the entry of the last split that it has applied, or zero.
	splitAt uint64

	snapshots snapshotSchedule
	checks    checks
	// damaged is set if its files failed a check although it still runs from memory.
	damaged   bool
	damagedAt time.Duration
	// mending counts the syncs that must end before a snapshot has replaced what was damaged.
	mending int
	retired bool
	// caughtUp is set once it has been level with its leader. See Host.catchUp.
	caughtUp bool
}

func (h *Host) newReplica(g *group, saved state) *replica {
	switch {
	case g.name == fsm.Roster:
		g.stateMachine = roster.New()
	case g.stateMachine == nil:
		g.stateMachine = h.env.NewStateMachine(g.name)
	}
	r := &replica{host: h, group: g, state: saved, handed: saved.Snapshot, worker: &worker{stateMachine: g.stateMachine}}
	r.log, r.synced.committed = logAfter(saved.Snapshot.position), saved.Commit
	h.Observe(saved.Snapshot.Causal)
	r.rescheduleSnapshot(0)
	r.checks.loggedAt = h.awake - h.jitter(h.config.CompareEvery*3/4) // so that groups take turns
	g.replica = r
	h.nodeHeartbeats.urgent = true
	return r
}

// join starts an empty replica. Its node heartbeats ask the leader to take it on.
func (h *Host) join(g *group) {
	life := randomLifeMin + h.random.Uint64N(lifeLimit-randomLifeMin)
	h.newReplica(g, state{ID: newID(h.config.Self, life)}).start()
}

// reopen brings back what the Log kept of a group.
func (h *Host) reopen(g *group, saved *Saved, boot *Boot) error {
	var found state
	if err := codec.Decode(saved.State, &found); err != nil {
		return err
	}
	g.members = found.Snapshot.Members
	if found.ID.Node() != h.config.Self {
		// It was given up, or this directory was copied from another node.
		g.leftover = true
		return nil
	}
	if slices.ContainsFunc(saved.Entries, unreadable) {
		return errors.New("the log holds entries in a format that this build does not know")
	}
	r := h.newReplica(g, found)
	entries := saved.Entries[saved.countBelow(found.Snapshot.Index+1):]
	if err := found.check(entries); err != nil {
		r.giveUp(damagedReplicas, err.Error())
		return nil
	}
	r.log.append(entries)
	r.suspensions.waived = found.Waived
	r.suspensions.note(entries)
	lastAtMs := found.Snapshot.AtMs
	for _, entry := range entries {
		in := openEntry(entry)
		h.Observe(in.causal)
		lastAtMs = max(lastAtMs, in.atMs)
	}
	h.foundUntilMs = max(h.foundUntilMs, lastAtMs)
	r.recallMembers()
	if boot.Old {
		r.giveUp(oldByRestartMarker, "the disk is older than this machine remembers")
		return nil
	}
	if len(entries) < len(saved.Entries) { // They were kept for a follower.
		r.save(Record{Compact: found.Snapshot.Index})
	}
	r.prepareLoad(lastAtMs)
	if slices.Contains(boot.Cleared, found.ID) {
		h.counters[clearedByRestartMarker]++
		r.recovery.durable = true
		r.start()
	}
	return nil
}

// start lets the replica take part in Raft, as a follower.
func (r *replica) start() {
	var inflightBytes uint64 = shardInflightBytesMax
	if roster.KeptEverywhere(r.group.name) {
		inflightBytes = inflightBytesMax
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(r.state.ID), Storage: storage{r}, Applied: r.handed.Index, Logger: raftLogger,
		HeartbeatTick: int(heartbeatInterval / tickInterval), ElectionTick: int(leaderSilenceMax / tickInterval),
		MaxSizePerMsg: appendBytesMax, MaxCommittedSizePerReady: applyingBytesMax,
		MaxInflightMsgs: inflightMessagesMax, MaxInflightBytes: inflightBytes,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	if err != nil {
		panic(err) // The configuration above is constant, and storage cannot fail.
	}
	if r.node = node; r.unloaded != nil {
		r.unloaded.applies = nil // This one gives them again.
	}
	r.scheduleCampaign(startupGrace)
	r.host.nodeHeartbeats.urgent = true
	r.drain()
}

func (r *replica) trust() Trust {
	switch {
	case r.state.Snapshot.Index == 0:
		return Empty
	case r.node == nil:
		return Recovering
	case r.log.last().before(r.state.Floor):
		return BelowFloor
	}
	return Current
}

// lagging reports whether the Machine is more than about a second behind the log.
func (r *replica) lagging() bool { return r.applied < max(r.marks[0], r.state.Snapshot.Index) }

func (r *replica) restoring() bool { return r.applied < r.state.Snapshot.Index }

// unapplied returns the committed entries that the Executor does not have yet.
func (r *replica) unapplied() []*raftpb.Entry {
	return r.log.after(r.handed.Index)[:r.state.Commit-r.handed.Index]
}

func (r *replica) mark() {
	r.marks, r.markedAt = [2]uint64{r.marks[1], r.state.Commit}, r.host.awake
	r.swamped = entriesBytes(r.unapplied()) > unappliedBytesMax
}

func (r *replica) tick() {
	if r.host.awake-r.markedAt >= markInterval {
		r.mark()
	}
	r.releaseChildren()
	r.maybeWaive()
	switch trust := r.trust(); {
	case r.watchParent():
	case trust != Empty && r.group.members.Index >= r.handed.Members.Index && !r.group.members.has(r.state.ID):
		r.leave()
	case r.needsRebuild():
		r.giveUp(damagedReplicas, "its files are damaged")
	case trust == Recovering:
		r.ask()
	case r.lead != nil:
		r.readBack()
		r.tickLeader()
	default:
		if trust == BelowFloor {
			r.ask()
		}
		r.tickFollower()
	}
}

// giveUp ends a replica that has state, for good. Its snapshots and history stay until
// others replace them or dropLeftover deletes them. Its entries go, since nothing can use them without its state.
func (r *replica) giveUp(why counter, reason string) {
	r.host.counters[why]++
	r.retire(reason)
	r.group.leftover = true
	if r.group.shelved.From == r.state.ID {
		r.group.shelved = knowledge{}
	}
	r.host.write(Record{Group: r.group.name, State: tombstone(r.group.members), Clear: true})
	r.host.publishCleared()
}

func (r *replica) retire(reason string) {
	r.host.env.Logger.Info("replica given up", "shard", r.group.name.String(), "reason", reason)
	r.detach()
}

// detach takes the replica out of its group. Callbacks that are still on their way check retired.
func (r *replica) detach() {
	r.stopLeading()
	r.retired, r.group.replica = true, nil
	if r.group.name != fsm.Directory {
		r.group.stateMachine = nil
	}
	r.host.nodeHeartbeats.urgent = true
}

func tombstone(members membership) []byte {
	return codec.Encode(&state{Snapshot: checkpoint{Members: members}})
}
