package replica

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// A follower that has fallen behind is sent megabytes at once, and the answers to its announces would
// wait behind them. So a leader defers the entries that nobody waits for, and sends them in the lowest
// lane. To Raft they are under way, so its limit on those bounds what is deferred.

// deferAppend takes an append for the lowest lane, unless it must be sent now. The follower's
// copies of the roster and the directory always have somebody waiting.
func (r *replica) deferAppend(m *raftpb.Message) (taken bool) {
	to := ID(m.GetTo())
	if r.lead == nil || roster.KeptEverywhere(r.group.name) || to.Node() == r.host.config.Self {
		return false
	}
	waiting := r.lead.deferred[to]
	if len(m.GetEntries()) == 0 {
		return len(waiting) > 0 // It would be rejected for the entries that have not left.
	}
	if len(waiting) == 0 {
		missed := m.GetIndex() < m.GetCommit()
		if !missed && !r.host.peer(to.Node()).budget.Late() || r.awaits(to) {
			return false
		}
	}
	// Raft may have gone back, and then repeats all that follows.
	for len(waiting) > 0 && waiting[len(waiting)-1].GetIndex() >= m.GetIndex() {
		waiting = waiting[:len(waiting)-1]
	}
	m.Entries = slices.Clone(m.GetEntries())
	r.lead.deferred[to] = append(waiting, m)
	return true
}

// awaits reports whether a commit or a handover may be waiting for a follower.
func (r *replica) awaits(follower ID) bool {
	h, members := r.host, &r.handed.Members
	if !members.votes(follower) {
		return false
	}
	if members.joint() || r.lead.handover.to == follower {
		return true
	}
	standIns, behind, answeredAt := 0, r.behind(), h.health.Link(follower.Node()).AnsweredAt
	for _, id := range members.Voters {
		switch node := id.Node(); {
		case id == follower || len(r.lead.deferred[id]) > 0:
		case !h.keepsUp(r.group, id, behind) || h.nodeHeartbeatOf(node).SlowDisk:
		case node == h.config.Self || h.health.Prompt(node) || h.health.Link(node).AnsweredAt >= answeredAt:
			standIns++
		}
	}
	return standIns <= len(members.Voters)/2
}

// sendDeferred spends this tick's budgets. Each group is first in turn.
func (h *Host) sendDeferred() {
	first := int(h.now.Elapsed / tickInterval)
	for i := range h.groups {
		r := h.groups[(first+i)%len(h.groups)].replica
		if r == nil || r.lead == nil || len(r.lead.deferred) == 0 {
			continue
		}
		for _, to := range slices.Sorted(maps.Keys(r.lead.deferred)) {
			r.sendDeferredTo(to)
		}
	}
}

func (r *replica) sendDeferredTo(to ID) {
	waiting, budget, awaited := r.lead.deferred[to], &r.host.peer(to.Node()).budget, r.awaits(to)
	if last := waiting[len(waiting)-1]; last.GetIndex()+uint64(len(last.GetEntries())) < r.log.start().Index {
		// A snapshot must follow them. They would tell a follower that returns to load its own: see expectsSnapshot.
		waiting = nil
	}
	for len(waiting) > 0 && (awaited || budget.Left() > 0) {
		m := waiting[0]
		count := len(m.GetEntries())
		if !awaited {
			for count = 0; count < len(m.GetEntries()) && budget.Left() > 0; count++ {
				budget.Spend(entryBytes(m.GetEntries()[count]))
			}
		}
		r.send(cutAppend(m, count))
		if len(m.GetEntries()) == 0 {
			waiting[0], waiting = nil, waiting[1:]
		}
	}
	if r.lead.deferred[to] = waiting; len(waiting) == 0 || !r.handed.Members.has(to) {
		delete(r.lead.deferred, to)
	}
}

// cutAppend moves the first entries of an append into one of their own. The leader could as well have sent the two.
func cutAppend(m *raftpb.Message, count int) *raftpb.Message {
	entries := m.GetEntries()
	head := &raftpb.Message{
		Type: m.Type, From: m.From, To: m.To, Term: m.Term, Commit: m.Commit,
		Index: m.Index, LogTerm: m.LogTerm, Entries: entries[:count],
	}
	last := entries[count-1]
	m.Index, m.LogTerm, m.Entries = new(last.GetIndex()), new(last.GetTerm()), entries[count:]
	return head
}
