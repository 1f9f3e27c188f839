package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// leaderSilenceMax is how long followers wait for a silent leader, and a
	// leader for a majority. With an election it must fit into two seconds.
	leaderSilenceMax = time.Second
	// lostLeaderSilenceMax replaces it once the leader's connection has broken.
	lostLeaderSilenceMax = 300 * time.Millisecond

	// startupGrace gives a leader that exists the time to make itself heard.
	startupGrace = 300 * time.Millisecond
	// Voters campaign in the roster's order of preference, campaignStagger apart.
	// That avoids split votes, and shares out a dead node's groups as planned.
	campaignStagger = 200 * time.Millisecond
	// campaignRetry doubles with each term that elects nobody, up to
	// campaignDoublingsMax times, since a vote takes two syncs of any slowness.
	campaignRetry        = 250 * time.Millisecond
	campaignDoublingsMax = 4
	// writesPerElection covers the candidate's and a voter's, each behind a sync that is under way, with one to spare.
	writesPerElection = 5
	// A new leader is ticked at most ticksPerFirstTrip times in the round trip before its first answers,
	// since Raft makes it step down after leaderSilenceMax of ticks without them.
	ticksPerFirstTrip = 12
)

// electionTimer stands in for Raft's, which draws from crypto/rand and so cannot
// be replayed. Only leaders are ticked.
type electionTimer struct {
	leader     ID // as Raft sees it
	heardAt    time.Duration
	campaignAt time.Duration
	// askedAt is when this replica last asked for votes, or saw a new term.
	askedAt  time.Duration
	termAt   time.Duration // when it saw the present one, or gave its leader up
	deposeAt time.Duration // zero unless the leader is sick
	// eager is set on the heir of a parent's leader. It campaigns at each tick, since the others start a moment later.
	eager     bool
	fruitless int // terms since there last was a leader
}

// hearLeader notes a message that only a leader sends, after Raft has seen it.
func (r *replica) hearLeader(m *raftpb.Message) {
	if from := ID(m.GetFrom()); from == r.timer.leader && m.GetTerm() == r.state.Term {
		r.timer.heardAt, r.timer.fruitless = r.host.awake, 0
		r.host.hearLeader(r.group, from.Node(), m.GetTerm())
	}
}

// noteNewTerm gives the election that has begun the time to end.
func (r *replica) noteNewTerm() {
	wait := campaignRetry << min(r.timer.fruitless, campaignDoublingsMax)
	r.timer.fruitless++
	r.timer.askedAt, r.timer.termAt = r.host.awake, r.host.awake
	if r.host.health.Distrusted(r.host.config.Self) {
		wait += time.Duration(r.host.plan.Voters()-1) * campaignStagger // It often has the longest log.
	}
	r.timer.campaignAt = r.host.awake + wait + r.host.jitter(wait)
}

// scheduleCampaign sets the time to campaign if no leader is heard by then.
func (r *replica) scheduleCampaign(wait time.Duration) {
	r.timer.campaignAt = r.host.awake + wait + r.campaignDelay() + r.host.jitter(tickInterval)
}

// place counts the voters that would make better leaders.
func (r *replica) place() (better int) {
	h := r.host
	for _, node := range h.plan.Placement[r.group.name] {
		if node == h.config.Self {
			break
		}
		if node != r.timer.leader.Node() && h.reachable(node) && !h.health.Distrusted(node) {
			better++
		}
	}
	return better
}

// campaignDelay lets those go first.
func (r *replica) campaignDelay() time.Duration {
	h, wait := r.host, time.Duration(r.place())*campaignStagger
	if h.slowDisk() || h.health.Distrusted(h.config.Self) || !slices.Contains(h.plan.Placement[r.group.name], h.config.Self) {
		wait += time.Duration(h.plan.Voters()-1) * campaignStagger
	}
	return wait
}

func (r *replica) tickFollower() {
	h, timer := r.host, &r.timer
	if timer.leader != 0 {
		limit := leaderSilenceMax
		if h.peer(timer.leader.Node()).lostAt > timer.heardAt {
			limit = lostLeaderSilenceMax
		}
		if h.awake-timer.heardAt < limit {
			r.maybeDepose()
			return
		}
		// The other follower refuses to vote until its own timer has run out too.
		r.scheduleCampaign(tickInterval)
		timer.termAt = h.awake
		_ = r.node.ForgetLeader() // It cannot fail.
		r.drain()
		return
	}
	if r.learnCommit() {
		return
	}
	due := h.awake >= timer.campaignAt || timer.eager && r.state.Term == 1
	if due && r.mayLead() && !r.awaitsVotes() && !r.awaitsSyncs() {
		r.campaign()
	}
}

// quorumTrip returns the round trip in which a majority answers, or zero if none does.
// A longer one than requestTimeout would serve nobody.
func (r *replica) quorumTrip() time.Duration {
	h, voters := r.host, r.handed.Members.Voters
	trips := []time.Duration{0}
	for _, id := range voters {
		if id.Node() != h.config.Self && h.reachable(id.Node()) {
			trips = append(trips, h.health.Link(id.Node()).Trip)
		}
	}
	if slices.Sort(trips); len(trips) <= len(voters)/2 {
		return 0
	}
	return min(trips[len(voters)/2], requestTimeout)
}

// awaitsVotes reports whether the last election may still be on its way. Those who come later
// in the order of preference wait a round trip more each. The first waits only for real votes: its trial
// is ignored by voters that still hear the old leader, and repeating one makes no answer void.
func (r *replica) awaitsVotes() bool {
	trip, place := r.quorumTrip(), int64(r.campaignDelay()/campaignStagger)
	if place == 0 {
		return r.timer.fruitless > 0 && r.host.awake < r.timer.termAt+trip*3/2
	}
	return r.host.awake < r.timer.askedAt+trip*3/2+trip*time.Duration(place)
}

// awaitsSyncs reports whether slow disks may still hold the last election back, or that of a better voter. Standing
// meanwhile would make its votes void, or split them.
func (r *replica) awaitsSyncs() bool {
	writes := 2 * r.place()
	if r.timer.fruitless > 0 {
		writes += writesPerElection
	}
	return r.host.awake < r.timer.termAt+r.host.slowWriteTime()*time.Duration(writes)
}

// tickIsDue slows Raft's clock while a new leader's first answers are on their way.
func (l *leadership) tickIsDue(awake time.Duration) bool {
	if awake < l.since+l.firstTrip*5/4 && awake < l.tickedAt+l.firstTrip/ticksPerFirstTrip {
		return false
	}
	l.tickedAt = awake
	return true
}

func (r *replica) mayLead() bool {
	return r.trust() == Current && r.handed.Members.votes(r.state.ID) && !r.host.diskFull && !r.outgrown()
}

// learnCommit takes the word of other nodes that a change of membership in this
// log is committed, and reports whether that was news. Raft learns that only
// from a leader, and under the old membership there may never be one: the longest
// log can be a voter's that thinks itself a learner, or a needed voter has left.
// Raft has no call for it, so it is started again.
func (r *replica) learnCommit() bool {
	known := r.group.members.position
	if known.Index <= r.state.Commit || known.Term == 0 || r.log.term(known.Index) != known.Term {
		return false
	}
	r.host.counters[commitsLearned]++
	r.state.Commit = known.Index
	r.start()
	return true
}

func (r *replica) tickLeader() {
	if r.lead.tickIsDue(r.host.awake) {
		r.node.Tick()
	}
	r.drain()
	if r.lead == nil {
		r.host.counters[quorumsLost]++
		return
	}
	r.watchCommits()
	if r.applied >= r.lead.configurableAt && !r.reconcile() {
		r.maybeHandOver()
	}
	if r.lead != nil {
		r.maybeProposeChecksum()
	}
	if r.lead != nil {
		r.maybeProposeSplit()
	}
}
