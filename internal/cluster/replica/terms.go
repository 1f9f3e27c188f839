package replica

import "go.etcd.io/raft/v3/raftpb"

// Terms rise in steps: nobody stands in term t until a majority has t-1 or a later one on disk.
// So a replica that has forgotten its votes learns from any majority in which terms it may have
// cast them. Raft's trial vote gives that with three additions. A voter first takes the
// candidate's term, it agrees only once that is synced, and its word counts for that term alone.

// abstention is the RejectHint with which a replica refuses a trial vote for a term that it sits out.
const abstention = 1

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

// obeyFence leaves every earlier term. No election has begun by that, so the voters go in their usual order.
func (r *replica) obeyFence(term uint64) {
	if fruitless := r.timer.fruitless; term > r.state.Term {
		r.raiseTerm(term)
		r.timer.fruitless = fruitless
		r.scheduleCampaign(startupGrace)
	}
}

// campaign starts a trial vote for the next term in which this replica may vote.
func (r *replica) campaign() {
	r.raiseTerm(r.state.Abstains)
	r.timer.campaignAt = r.host.awake + campaignRetry + r.host.jitter(campaignRetry)
	_ = r.node.Campaign() // It cannot fail.
	r.drain()
}

// takeOver stands for election although the present term has a leader.
func (r *replica) takeOver(order *raftpb.Message) {
	switch {
	case order.GetTerm() >= r.state.Abstains:
		r.step(order)
	case order.GetTerm() >= r.state.Term:
		r.campaign()
	}
}

// screenVote reports whether Raft may see a request for a vote or a trial vote.
func (r *replica) screenVote(m *raftpb.Message) bool {
	candidate, trial := position{m.GetLogTerm(), m.GetIndex()}, m.GetType() == raftpb.MsgPreVote
	if !r.mayVoteFor(candidate) {
		return false
	}
	if m.GetTerm() <= r.state.Abstains {
		r.host.counters[abstentions]++
		if trial && r.timer.leader == 0 {
			r.send(&raftpb.Message{
				Type: raftpb.MsgPreVoteResp.Enum(), From: m.To, To: m.From, Term: new(r.state.Abstains), Reject: new(true), RejectHint: new(uint64(abstention)),
			})
		}
		return false
	}
	if trial && !candidate.before(r.log.last()) {
		r.raiseTerm(m.GetTerm() - 1)
	}
	return true
}

// screenTrialVote reports whether Raft may see the answer to a trial vote.
func (r *replica) screenTrialVote(m *raftpb.Message) bool {
	if m.GetRejectHint() == abstention {
		if m.GetTerm() > r.state.Term && r.timer.leader == 0 && r.mayLead() {
			r.raiseTerm(m.GetTerm())
			r.campaign() // at once, since no election is under way in that term
		}
		return false
	}
	return m.GetReject() || m.GetTerm() > r.state.Term
}

// answerTrialVote waits for the disk only if that may lack the replica's term.
func (r *replica) answerTrialVote(response *raftpb.Message) {
	if response.GetReject() || response.GetTerm() <= r.synced.acknowledged.Term+1 {
		r.send(response)
		return
	}
	r.host.afterSync(func() { r.send(response) })
}
