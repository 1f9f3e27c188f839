package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// A node answers announces from its copy of the directory, which applies entries before its disk
// has them. But a leader that is new, or has lost messages, sends only one batch until it hears
// where the follower's log stands, and that answer waits for a sync. So while the disk is stalled or
// full, the copy tells at once what is on the disk already. The leader then goes on sending.

// syncedLog is how far a log is known to be both durable and the leader's.
type syncedLog struct {
	// committed holds under every leader, and acknowledged under the one of its term.
	committed    uint64
	acknowledged position
}

// acknowledge sends Raft's answer to an append, once all that it tells of is durable.
func (r *replica) acknowledge(response *raftpb.Message) {
	h, committed := r.host, r.state.Commit
	h.afterSync(func() {
		r.synced.committed = max(r.synced.committed, committed)
		if !response.GetReject() {
			r.synced.acknowledged = later(r.synced.acknowledged, position{response.GetTerm(), response.GetIndex()})
		}
		r.send(response)
	})
	if !roster.KeptEverywhere(r.group.name) || r.trust() != Current || !h.slowDisk() && !h.writesNothing() {
		return
	}
	if response.GetReject() {
		r.send(response) // It promises nothing.
		return
	}
	index := r.synced.committed
	if r.synced.acknowledged.Term == response.GetTerm() {
		index = max(index, r.synced.acknowledged.Index)
	}
	// Only what this append has confirmed is surely in that leader's log.
	index = min(index, response.GetIndex())
	r.send(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: response.From, To: response.To, Term: response.Term, Index: &index})
}
