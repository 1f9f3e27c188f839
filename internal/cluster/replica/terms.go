package replica

import "go.etcd.io/raft/v3/raftpb"

// Terms rise in steps: nobody stands in term t until a majority has t-1 or a later one on disk.
// So a replica that has forgotten its votes learns from any majority in which terms it may have
// cast them. Raft's trial vote gives that with three additions. A voter first takes the
// candidate's term, it agrees only once that is synced, and its word counts for that term alone.

// raiseTerm moves the replica on to a term, unless it has reached it.
func (r *replica) raiseTerm(term uint64) {
	switch {
	case term <= r.state.Term:
	case r.node == nil:
		r.state.Term, r.state.Vote = term, 0
		r.save(Record{})
	default:
		// Raft has no call for it, but takes the term of any message.
		r.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
	}
}

// obeyFence leaves every earlier term. A leader stands again at once, so that its group loses
// about as much time as in a handover. The other voters follow in their usual order.
func (r *replica) obeyFence(term uint64) {
	if term <= r.state.Term {
		return
	}
	led, fruitless := r.lead != nil, r.timer.fruitless
	r.raiseTerm(term)
	r.timer.fruitless = fruitless
	r.scheduleCampaign(startupGrace)
	if led && r.mayLead() {
		r.campaign()
	}
}

// campaign starts a trial vote.
func (r *replica) campaign() {
	r.timer.askedAt = r.host.awake
	r.timer.campaignAt = r.host.awake + campaignRetry + r.host.jitter(campaignRetry)
	_ = r.node.Campaign() // It cannot fail.
	r.drain()
}

// screenVote reports whether Raft may see a request for a vote or a trial vote.
func (r *replica) screenVote(m *raftpb.Message) bool {
	candidate := position{m.GetLogTerm(), m.GetIndex()}
	if !r.mayVoteFor(candidate) {
		return false
	}
	if m.GetType() == raftpb.MsgPreVote && !candidate.before(r.log.last()) {
		r.raiseTerm(m.GetTerm() - 1)
	}
	return true
}

// answerTrialVote waits for the disk only if that may lack the replica's term.
func (r *replica) answerTrialVote(response *raftpb.Message) {
	if response.GetReject() || response.GetTerm() <= r.synced.acknowledged.Term+1 {
		r.send(response)
		return
	}
	r.host.afterSync(func() { r.send(response) })
}
