package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// step gives Raft a message and deals with all that follows from it. So between
// steps the replica's own fields agree with Raft's, and checks can rely on them.
func (r *replica) step(m *raftpb.Message) {
	if r.retired || r.node == nil {
		return
	}
	skip := r.needlessAppends(m)
	// Step's only error here is for a reply from a replica that has been removed.
	_ = r.node.Step(m)
	if r.drainSkipping(skip); m.GetType() == raftpb.MsgAppResp {
		r.keepReadingBack()
	}
}

// needless says which of Raft's messages are not sent. To Raft they are lost.
type needless uint8

const (
	noMessages needless = iota
	emptyAppends
	allAppends
	// learnerHeartbeats cannot confirm a read, and most nodes of a large cluster are learners of the directory.
	learnerHeartbeats
	// bystanderHeartbeats are those to all but the partner of a round of reads.
	bystanderHeartbeats
)

// needlessAppends picks among those with which Raft is about to answer a message.
func (r *replica) needlessAppends(m *raftpb.Message) needless {
	switch kind := m.GetType(); {
	case kind == raftpb.MsgAppResp && !m.GetReject() && !roster.KeptEverywhere(r.group.name):
		// They tell followers the new commit index. Nobody waits on a shard's, so they
		// can learn it from the next entry or heartbeat, which halves the messages.
		return emptyAppends
	case kind == raftpb.MsgHeartbeatResp && r.lead != nil:
		// They repeat what a follower has not acknowledged, up to appendBytesMax. Each
		// round of reads has its heartbeats, so a slow follower would be flooded.
		follower := ID(m.GetFrom()).Node()
		if r.host.awake < r.lead.repeatAt[follower] {
			return allAppends
		}
		r.lead.repeatAt[follower] = r.host.awake + heartbeatInterval/2
	}
	return noMessages
}

// drain takes Raft's output until there is no more.
func (r *replica) drain() { r.drainSkipping(noMessages) }

func (r *replica) drainSkipping(skip needless) {
	for r.node.HasReady() {
		ready := r.node.Ready()
		for _, m := range ready.Messages {
			switch kind := m.GetType(); {
			case kind == raftpb.MsgStorageAppend:
				r.persist(m)
			case kind == raftpb.MsgStorageApply && r.putsOff(m):
			case kind == raftpb.MsgStorageApply:
				r.apply(m)
			case kind == raftpb.MsgApp && (skip == allAppends || skip == emptyAppends && len(m.GetEntries()) == 0):
			case kind == raftpb.MsgApp && r.deferAppend(m):
			case kind == raftpb.MsgHeartbeat && skip == learnerHeartbeats && !r.handed.Members.votes(ID(m.GetTo())):
			case kind == raftpb.MsgHeartbeat && skip == bystanderHeartbeats && ID(m.GetTo()).Node() != r.lead.reads.partner:
			case kind != raftpb.MsgVote:
				r.send(m)
			}
		}
		// A peer in doubt learns from the candidates which terms it may have voted
		// in. So a candidate asks only once it can no longer forget its term.
		for _, m := range ready.Messages {
			if m.GetType() == raftpb.MsgVote {
				r.host.afterSync(func() { r.send(m) })
			}
		}
		r.noteRole(ready.SoftState)
		for _, confirmed := range ready.ReadStates {
			r.readsConfirmed(confirmed.Index)
		}
	}
}

// persist takes entries, a vote or a snapshot into memory and on to the Log.
//
// Raft applies only what it thinks stable, so it is told at once that the
// entries are. What it counts toward a majority is the acknowledgements, its own
// among them, and those wait for the sync. So a leader whose disk is slow
// commits and answers at the speed of its followers.
func (r *replica) persist(m *raftpb.Message) {
	before := r.state
	if m.Term != nil {
		r.state.Term, r.state.Vote, r.state.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	installing := m.GetSnapshot() != nil
	if installing {
		r.skipLoad()
		r.install(m.GetSnapshot())
		r.suspensions.logged = suspension{}
	}
	r.log.append(m.GetEntries())
	r.suspensions.note(m.GetEntries())
	r.noteLogged(m.GetEntries())
	if r.state.Term != before.Term {
		r.noteNewTerm()
	}
	// The commit index alone is not worth a write, and goes out with the next one.
	// An empty replica has promised nothing, and takes a new id if it restarts.
	changed := installing || len(m.GetEntries()) > 0 || r.state.Term != before.Term || r.state.Vote != before.Vote
	if changed && r.trust() != Empty {
		r.save(Record{Clear: installing, Entries: m.GetEntries()})
	}
	if installing {
		r.pruneAfterSync()
	}
	for _, response := range m.GetResponses() {
		switch kind := response.GetType(); {
		case kind == raftpb.MsgStorageAppendResp:
			_ = r.node.Step(response) // Local messages cannot fail.
		case ID(response.GetTo()) == r.state.ID:
			r.host.afterSync(func() { r.step(response) })
		case kind == raftpb.MsgPreVoteResp:
			r.answerTrialVote(response)
		case kind == raftpb.MsgAppResp:
			r.acknowledge(response)
		default:
			r.host.afterSync(func() { r.send(response) })
		}
	}
}

// save writes a record with the replica's present state.
func (r *replica) save(record Record) {
	record.Group, record.State = r.group.name, codec.Append(make([]byte, 0, r.stateBytes), &r.state)
	r.stateBytes = len(record.State)
	r.host.write(record)
}

func (r *replica) send(m *raftpb.Message) {
	if r.retired || r.node == nil {
		return
	}
	if r.shuns(ID(m.GetTo())) && !passesTo(m.GetType()) {
		if m.GetType() == raftpb.MsgSnap {
			r.node.ReportSnapshot(m.GetTo(), raft.SnapshotFailure) // or Raft would wait for it for good
		}
		return
	}
	if m.GetType() == raftpb.MsgSnap {
		r.sendSnapshot(m)
		return
	}
	if onVote := r.host.env.OnVote; onVote != nil && m.GetType() == raftpb.MsgVoteResp && !m.GetReject() {
		onVote(r.group.name, r.state.ID, m.GetTerm(), ID(m.GetTo()))
	}
	out := message{Message: m, Group: r.group.name}
	if m.GetType() == raftpb.MsgHeartbeat && r.lead != nil {
		r.lead.reads.sent = max(r.lead.reads.sent, out.readPosition())
	}
	r.host.addToFrame(ID(m.GetTo()).Node(), &out)
}

// noteRole follows Raft into and out of leadership.
func (r *replica) noteRole(soft *raft.SoftState) {
	if soft == nil {
		return
	}
	r.timer.leader = ID(soft.Lead)
	switch {
	case soft.RaftState != raft.StateLeader:
		r.stopLeading()
	case r.lead == nil:
		r.startLeading()
	}
}
