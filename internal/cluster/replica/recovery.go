package replica

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

const askInterval = 200 * time.Millisecond

// recovery is a restarted replica's inquiry into its own disk.
//
// Raft assumes that a voter remembers all that it acknowledged, which a disk
// restored from a copy does not, and nothing on the disk can show that. So a
// replica takes no part until the Proof, its peers or the operator clear it.
type recovery struct {
	answers map[roster.NodeID]*answer
	askAt   time.Duration
	// durable is set once what cleared the replica is durable.
	durable bool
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
	h := r.host
	if h.awake < r.recovery.askAt {
		return
	}
	r.recovery.askAt = h.awake + askInterval
	for _, p := range h.peers {
		h.addToFrame(p.id, &question{Group: r.group.name, Asker: r.state.ID})
	}
	r.maybeClear()
}

func (h *Host) receiveAnswer(from roster.NodeID, in *answer) {
	g := h.groupByName[in.Group]
	if g == nil || g.replica == nil || g.replica.state.ID != in.Asker || in.Boot != h.boot {
		return
	}
	r := g.replica
	g.hearMembers(in.Members)
	switch trust := r.trust(); {
	case trust != Recovering && trust != BelowFloor:
	case in.Term >= r.state.Term && r.lacks(in.Match):
		r.giveUp(oldByMatch, "its log lacks entries that it acknowledged")
	default:
		if r.recovery.answers == nil {
			r.recovery.answers = map[roster.NodeID]*answer{}
		}
		r.recovery.answers[from] = in
		r.maybeClear()
		r.maybeLowerFloor()
	}
}

// lacks reports whether the log is known not to hold an entry. A zero term is unknown.
func (r *replica) lacks(entry position) bool {
	term := r.log.term(entry.Index)
	return entry.Index > r.log.last().Index || term != 0 && entry.Term != 0 && term != entry.Term
}

// confirmed reports whether a leader that a majority follows has answered.
func (d *recovery) confirmed() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(d.answers)), func(in *answer) bool { return in.Confirmed })
}

// allAnswered reports whether every other voter has answered, by the newest
// membership that anyone knows to be committed. That is enough: a majority of the
// next membership includes one of them, and the one after that is logged only
// together with the news that the next is committed.
//
// Only the voter itself can answer. A node that has lost its disk, or holds a later life
// of the replica, knows nothing of what the voter acknowledged. Another life on this node need not
// answer, since the two never ran at once, and so were never in one majority.
func (r *replica) allAnswered() bool {
	h, voters := r.host, r.group.members.voting()
	// A lone voter has nobody to contradict it, yet its group may have grown since.
	if len(voters) == 1 && slices.ContainsFunc(h.peers, func(p *peer) bool { return r.recovery.answers[p.id] == nil }) {
		return false
	}
	return !slices.ContainsFunc(voters, func(id ID) bool {
		in := r.recovery.answers[id.Node()]
		return id.Node() != h.config.Self && (in == nil || in.From != id)
	})
}

// maybeClear ends the doubt once the answers are in. Whatever this replica
// voted for or acknowledged before, one of those who answered knows as much. So
// it takes their highest term with its vote spent, and their longest log as its floor.
func (r *replica) maybeClear() {
	members, why := &r.group.members, clearedByPeers
	if r.recovery.confirmed() {
		why = clearedByLeader
	}
	if r.trust() != Recovering || !members.has(r.state.ID) || why == clearedByPeers && !r.allAnswered() {
		return
	}
	for _, in := range r.recovery.answers {
		r.state.Term = max(r.state.Term, in.Term)
	}
	r.takeFloor()
	r.state.Vote = uint64(r.state.ID)
	r.clear(why)
	if r.trust() == BelowFloor {
		r.host.counters[floorsSet]++
	}
}

func (r *replica) takeFloor() {
	var floor position
	for _, in := range r.recovery.answers {
		r.state.Needed = later(r.state.Needed, in.Committed)
		// Only a voter can be elected, so a floor at the end of another's log might never be reached.
		if r.group.members.votes(in.From) || in.Confirmed {
			floor = later(floor, in.Last)
		}
	}
	r.state.Floor = later(floor, r.state.Needed)
}

// maybeLowerFloor takes a fresh set of answers. The entry at the floor may never
// have been committed, and its only copy may since have been replaced or lost.
func (r *replica) maybeLowerFloor() {
	if r.trust() != BelowFloor || !r.allAnswered() {
		return
	}
	before := r.state.Floor
	r.takeFloor()
	if r.state.Floor.before(before) {
		r.host.counters[floorsLowered]++
		r.save(Record{})
	} else {
		r.state.Floor = before // A floor that followed a busy leader would never be reached.
	}
	r.recovery.answers = nil
}

func (r *replica) clear(why counter) {
	h := r.host
	h.counters[why]++
	h.env.Logger.Debug("out of doubt", "shard", r.group.name.String(), "how", counterNames[why], "term", r.state.Term, "floor", r.state.Floor)
	r.recovery.answers = nil
	r.save(Record{})
	h.afterSync(func() {
		r.recovery.durable = true
		h.publishCleared()
	})
	if r.node == nil {
		r.start()
	}
}

// Vouch is the operator's word that this node's disk was not restored from a
// copy. It ends all doubt here and lifts the floors. If the word is false,
// acknowledged writes can be lost.
func (h *Host) Vouch() {
	for _, g := range h.groups {
		if r := g.replica; r != nil && (r.trust() == Recovering || r.trust() == BelowFloor) {
			h.env.Logger.Warn("the operator vouches for this replica", "shard", g.name.String())
			r.state.Floor, r.state.Needed = position{}, position{}
			r.clear(clearedByVouch)
		}
	}
}

func (h *Host) publishCleared() {
	var cleared []ID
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
