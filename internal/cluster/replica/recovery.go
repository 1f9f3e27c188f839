package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	askInterval = 200 * time.Millisecond
	// answerWait is how long a replica that a majority has answered waits for the last voter.
	// After a power cut, that one's answer keeps the group safe even beside a second old disk.
	answerWait = 2 * time.Second
)

// recovery is a restarted replica's inquiry into its own disk.
//
// Raft assumes that a voter remembers all that it acknowledged, which a disk
// restored from a copy does not, and nothing on the disk can show that. So a
// replica takes no part until the restart marker, its peers or the operator clear it.
type recovery struct {
	inquiry
	askAt time.Duration
	// waitUntil is zero until a majority or a partner is among the answers.
	waitUntil time.Duration
	// fenceSent is set once the fence has been sent without waiting for askAt.
	fenceSent bool
	// durable is set once what cleared the replica is durable.
	durable bool

	// heardBackup is set once a backup's follower has told its positions, and backedUp is the highest in this group.
	heardBackup bool
	backedUp    uint64
	// backupAwaitedUntil is zero until only the follower is waited for.
	backupAwaitedUntil time.Duration
	reportedBehind     bool
}

// recallMembers brings the group's membership up to the last committed change in
// the log, which the replica may not have applied yet.
func (r *replica) recallMembers() {
	members := r.handed.Members
	for _, entry := range r.unapplied() {
		members, _ = members.after(entry)
	}
	r.group.hearMembers(members)
}

// ask puts the question to every node, since an old disk may not know who its
// peers are by now. A replica below its floor keeps asking: the floor may sink, or
// a leader may meanwhile have received an acknowledgement from before the restart.
func (r *replica) ask() {
	h, doubt := r.host, &r.recovery
	out := question{Group: r.group.name, Asker: r.state.ID, fencing: true}
	if r.mustFence() {
		out.Fence = doubt.fence
	}
	if h.awake < doubt.askAt {
		return
	}
	doubt.askAt = h.awake + askInterval
	// Only under its own id does a leader tell what it has acknowledged.
	for _, out.Asker = range slices.Compact([]ID{r.state.ID, doubt.alias(r.state.ID)}) {
		for _, p := range h.peers {
			h.addToFrame(p.id, &out)
		}
	}
	r.maybeClear()
}

// mustFence reports whether to move the others on to the fence's term, which deposes any leader from before it.
func (r *replica) mustFence() bool {
	members := &r.group.members
	if r.timer.leader != 0 || !members.has(r.state.ID) {
		return false
	}
	return r.recovery.canFence(members) && r.hasWaited()
}

// hasWaited reports whether no more answers are expected.
func (r *replica) hasWaited() bool {
	timedOut := r.recovery.waitUntil != 0 && r.host.awake >= r.recovery.waitUntil
	return timedOut || r.recovery.allAnswered(&r.group.members, r.state.ID)
}

// forgetAnswers starts a new round. The fence still holds.
func (d *recovery) forgetAnswers() { d.answers, d.waitUntil = nil, 0 }

func (h *Host) receiveAnswer(from roster.NodeID, in *answer) {
	g := h.groupByName[in.Group]
	if g == nil || g.replica == nil || in.Boot != h.boot {
		return
	}
	r := g.replica
	g.hearMembers(in.Members)
	h.noticeFork()
	switch trust := r.trust(); {
	case trust != Recovering && trust != BelowFloor, r.recovery.askAt == Never:
	case g.members.outgrew(in.Members) && in.From != 0: // It may be a fork that does not know so yet.
	case in.Asker == r.state.ID && in.Term >= r.state.Term && r.lacks(in.Match):
		r.giveUp(oldByMatch, "its log lacks entries that it acknowledged")
	case in.Asker == r.recovery.alias(r.state.ID):
		r.recovery.add(from, in, &g.members)
		if r.recovery.maybeBeginRound(&g.members, r.state.ID) {
			h.counters[askedTwice]++
			r.recovery.askAt = h.awake
		}
		if r.recovery.waitUntil == 0 && (r.recovery.canFence(&g.members) || r.recovery.partnerUpholds(&g.members, r.state.ID)) {
			r.recovery.waitUntil = h.awake + answerWait
		}
		if !r.recovery.fenceSent && r.mustFence() {
			h.counters[fencesSent]++
			r.recovery.fenceSent, r.recovery.askAt = true, h.awake
			r.ask()
		}
		r.maybeClear()
		r.maybeLowerFloor()
	}
}

// lacks reports whether the log is known not to hold an entry. A zero term is unknown.
func (r *replica) lacks(entry position) bool {
	term := r.log.term(entry.Index)
	return entry.Index > r.log.last().Index || term != 0 && entry.Term != 0 && term != entry.Term
}

// heardEnough reports whether the peers' answers suffice. It goes by the
// newest membership that any of them knows to be committed.
func (r *replica) heardEnough() bool {
	doubt, members := &r.recovery, &r.group.members
	// A lone voter has nobody to contradict it, yet its group may have grown since.
	if members.lone() && len(r.silentPeers()) > 0 {
		return false
	}
	return doubt.settled(members, r.state.ID) && r.hasWaited()
}

// silentPeers lists the nodes that may have a vote by now, and have not answered.
func (r *replica) silentPeers() (nodes []roster.NodeID) {
	h := r.host
	for _, node := range slices.Concat(h.config.Peers, nodesOf(r.group.members.all())) {
		if node != h.config.Self && !slices.Contains(h.config.Removed, node) && r.recovery.answers[node] == nil {
			nodes = append(nodes, node)
		}
	}
	for _, p := range h.peers {
		if h.hears(p) && r.recovery.answers[p.id] == nil {
			nodes = append(nodes, p.id)
		}
	}
	return nodes
}

// maybeClear ends the doubt once the answers are in.
func (r *replica) maybeClear() {
	members, why := &r.group.members, clearedByPeers
	switch {
	case r.trust() != Recovering || !members.has(r.state.ID) || r.host.forked:
		return
	case !r.heardEnough() || r.heldByBackup():
		return
	case r.recovery.partnerUpholds(members, r.state.ID):
		why = clearedByPartner
	case !r.recovery.allAnswered(members, r.state.ID):
		why = clearedByMajority
	}
	r.recovery.mend(&r.state, members)
	if members.lone() && members.votes(r.state.ID) {
		r.state.Term = max(r.state.Term, loneTermAt(r.host.now))
	}
	r.clear(why)
	if r.trust() == BelowFloor {
		r.host.counters[floorsSet]++
	}
}

// maybeLowerFloor takes a fresh set of answers. The entry at the floor may never
// have been committed, and its only copy may since have been replaced or lost.
func (r *replica) maybeLowerFloor() {
	if r.trust() != BelowFloor || !r.heardEnough() {
		return
	}
	before := r.state.Floor
	r.recovery.takeFloor(&r.state, &r.group.members)
	if r.state.Floor.before(before) {
		r.host.counters[floorsLowered]++
		r.save(Record{})
	} else {
		r.state.Floor = before // A floor that followed a busy leader would never be reached.
	}
	r.recovery.forgetAnswers()
}

func (r *replica) clear(why counter) {
	h := r.host
	h.counters[why]++
	h.env.Logger.Debug("out of doubt", "shard", r.group.name.String(), "how", counterNames[why], "term", r.state.Term, "floor", r.state.Floor)
	r.recovery.forgetAnswers()
	r.save(Record{})
	spell := h.spell
	h.afterSync(func() {
		r.recovery.durable = spell == h.spell
		h.publishCleared()
	})
	if r.node == nil {
		r.start()
	}
}

// Vouch is the operator's word that this node's disk was not restored from a
// copy. It ends all doubt here and lifts the floors. If the word is false,
// acknowledged writes can be lost, so it is refused where this node knows better.
func (h *Host) Vouch() error {
	if err := h.knownToBeACopy(); err != nil {
		return err
	}
	for _, g := range h.groups {
		if r := g.replica; r != nil && (r.trust() == Recovering || r.trust() == BelowFloor) {
			h.env.Logger.Warn("the operator vouches for this replica", "shard", g.name.String())
			r.state.Floor, r.state.Needed = position{}, position{}
			r.clear(clearedByVouch)
		}
	}
	return nil
}

// knownToBeACopy refuses the operator's word on a disk that is a fork, is behind its backup, or has moved.
func (h *Host) knownToBeACopy() error {
	if h.forked {
		return errLedAlone
	}
	if slices.ContainsFunc(h.groups, func(g *group) bool { return g.replica != nil && g.replica.behindItsLearner() }) {
		return fsm.Refuse(fsm.Conflict, "another node has acknowledged writes that this disk lacks, so it is an older copy; salvage that node's disk, or restore a backup")
	}
	// A finding from before this run yields, so that the operator can go on without a backup that is lost.
	behind := slices.DeleteFunc(h.groupsBehindBackup(), func(name fsm.Group) bool { return !h.groupByName[name].replica.recovery.heardBackup })
	if len(behind) > 0 {
		return fsm.Refuse(fsm.Conflict, "the continuous backup has acknowledged writes to %v that this disk lacks, so it is an older copy; restore the backup", behind[0])
	}
	if h.surroundings.Moved {
		return fsm.Refuse(fsm.Conflict, "this data directory last ran on another machine or at another path, and a return to that copy would lose writes; "+
			"delete it there, and then vouch with --original-deleted")
	}
	return nil
}

func (h *Host) publishCleared() {
	cleared := []ID{h.spell.id()}
	for _, g := range h.groups {
		if g.replica != nil && g.replica.recovery.durable {
			cleared = append(cleared, g.replica.state.ID)
		} else if g.clearedAside != 0 {
			cleared = append(cleared, g.clearedAside)
		}
	}
	h.env.RestartMarker.SetCleared(cleared)
}

// mayVoteFor reports whether a candidate's log holds all that this replica may
// have acknowledged and lost. Raft compares it with what the replica still has.
func (r *replica) mayVoteFor(candidate position) bool {
	if candidate.before(r.state.Floor) && r.trust() == BelowFloor {
		r.host.counters[votesRefusedByFloor]++
		return false
	}
	return r.trust() != Empty
}

// screenHeartbeat guards against a leader that believes this replica to hold
// more than it does. Raft takes a heartbeat's commit index on trust.
func (r *replica) screenHeartbeat(m *raftpb.Message) bool {
	switch {
	case m.GetTerm() < r.state.Term:
	case m.GetCommit() > r.log.last().Index:
		if r.trust() != Empty {
			r.giveUp(oldByHeartbeat, "its log lacks entries that it acknowledged")
		}
		return false
	case r.trust() == BelowFloor:
		// The entries at those indexes may be ones that it had already replaced.
		m.Commit = nil
	}
	return true
}
