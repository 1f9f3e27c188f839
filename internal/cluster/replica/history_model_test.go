package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// This model has whole logs, so a group can go through several changes of membership while any of its replicas reboot, also
// together. It is Raft around the product's memberships, suspensions and inquiry. Replicas 0 to 2 vote at first, and 3 can
// take the place of any. Only the harmed one forgets, and another may be harmed once the group is whole again.
// A message is delivered at once or never, but a vote or an acknowledgement may be counted at any later time.

const (
	historyReplicas = 4
	newcomer        = 3
)

type historyAnswer struct {
	// term is zero if there is no answer.
	term         uint8
	last, upheld shortPosition
	// proposed ends with a swap that is not known to be committed, or is nil.
	proposed *modelLog
}

type historyReplica struct {
	term  uint8
	voted bool
	log   *modelLog
	// commit is the last change in its log that it knows to be committed, and heard the last that it has heard of.
	commit, heard uint8
	waived, floor shortPosition
	// peak is the highest term that it has ever had, which a trial vote may still count on.
	peak uint8
	role modelRole
	// votes has a bit for each that a candidate has got, and match is a leader's, for its own disk too.
	votes uint8
	match [historyReplicas]uint8

	inDoubt bool
	answers [historyReplicas]historyAnswer
	fence   uint8
	// askedUnder is one more than the heard of its first round without a fence, or zero.
	askedUnder uint8
}

func (v *historyReplica) follow() { v.role, v.votes, v.match = following, 0, [historyReplicas]uint8{} }

func (v *historyReplica) raise(term uint8) {
	if term > v.term {
		v.term, v.peak, v.voted = term, max(v.peak, term), false
		v.follow()
	}
}

func (v *historyReplica) belowFloor() bool { return v.log.last.before(v.floor) }

func (v *historyReplica) endInquiry() {
	v.answers, v.askedUnder = [historyReplicas]historyAnswer{}, 0
	if !v.belowFloor() {
		v.floor, v.fence = shortPosition{}, 0
	}
}

// historyBudget is what may still happen.
type historyBudget struct {
	elections, plain, suspensions, swaps, reboots, waivers uint8
	// replacing begins with the swap that replaces a suspended voter in the leader's log, which no search would get past otherwise.
	replacing bool
}

type historyState struct {
	replicas  [historyReplicas]historyReplica
	committed *modelLog
	harmed    uint8
	// elected has a bit for each term that has had a leader.
	elected uint64
	left    historyBudget
}

const (
	lateShunning   flaw = "a voter that is shunned only once its suspension is committed"
	earlyWelcome   flaw = "a voter that counts again before its return is committed"
	blindAnswer    flaw = "a suspension that is upheld although its end is in the log"
	secretWaiver   flaw = "a suspension that is upheld although it was waived"
	needlessWaiver flaw = "a waiver beside a partner that is not lost"
	fedVoter       flaw = "a suspended voter that is still sent entries"
	swapWelcome    flaw = "a voter that counts again while it is being replaced"
	unfencedSwap   flaw = "a partner that clears a disk alone although the swap may have ended"
)

type historyModel struct {
	flaw flaw
	size int
	// next takes each state that follows the one at hand.
	next   func(historyState)
	broken string
	// byPartner and byOthers count the steps that end a doubt.
	byPartner, byOthers int
}

func newHistoryModel(budget historyBudget, flaw flaw) (*historyModel, historyState) {
	m := &historyModel{flaw: flaw, size: roster.VotersMin + int(min(budget.swaps, 1))}
	s := historyState{committed: emptyModelLog(), elected: 1 << 1, left: budget}
	for i := range m.size {
		s.replicas[i] = historyReplica{term: 1, peak: 1, voted: true, log: s.committed}
	}
	s.replicas[0].role = leading
	if budget.replacing {
		m.size, s.committed = historyReplicas, s.committed.with(modelEntry{1, suspends, 2})
		for _, i := range []int{0, 1, newcomer} {
			s.replicas[i] = historyReplica{term: 1, peak: 1, voted: true, log: s.committed, commit: 1, heard: 1}
		}
		leader := &s.replicas[0]
		leader.role, leader.log, leader.match = leading, s.committed.with(modelEntry{1, beginsSwap, 2}), [historyReplicas]uint8{1, 1, 0, 1}
	}
	return m, s
}

func (s *historyState) membersAt(index uint8) *membership {
	return &s.committed.upTo(index).members
}

func (m *historyModel) inForce(s *historyState, i int) suspension {
	v := &s.replicas[i]
	own, known := v.log, s.membersAt(v.heard)
	kept := suspensions{logged: own.suspensions.logged, waived: v.waived.long()}
	switch {
	case m.flaw == lateShunning:
		kept.logged = suspension{}
	case m.flaw == earlyWelcome && own.members.Index > known.Index && own.members.Suspension.Voter == 0:
		return suspension{}
	case m.flaw == swapWelcome && known.joint():
		return suspension{}
	}
	return kept.inForce(known)
}

// passes reports whether neither end drops a message.
func (m *historyModel) passes(s *historyState, from, to int, kind raftpb.MessageType) bool {
	fed := m.flaw == fedVoter && kind == raftpb.MsgApp
	return !s.replicas[from].inDoubt && !s.replicas[to].inDoubt &&
		(fed || m.inForce(s, from).Voter != changeID(to) || passesTo(kind)) && (m.inForce(s, to).Voter != changeID(from) || passesFrom(kind))
}

func (m *historyModel) mayStand(s *historyState, i int) bool {
	v := &s.replicas[i]
	return !v.inDoubt && !v.belowFloor() && s.membersAt(v.commit).votes(changeID(i))
}

func (m *historyModel) wouldVote(s *historyState, voter, candidate int) bool {
	v, last := &s.replicas[voter], s.replicas[candidate].log.last
	return m.passes(s, candidate, voter, raftpb.MsgVote) && m.passes(s, voter, candidate, raftpb.MsgVoteResp) &&
		!last.before(v.log.last) && !last.before(v.floor)
}

func (m *historyModel) most(s *historyState, i int, test func(j int) bool) bool {
	return s.membersAt(s.replicas[i].commit).majority(func(id ID) bool { return test(int(id.Node()) - 1) })
}

// check looks one election ahead, in any later term.
func (m *historyModel) check(s *historyState) {
	for i := range m.size {
		if m.mayStand(s, i) && !s.replicas[i].log.holds(s.committed) && m.most(s, i, func(j int) bool { return j == i || m.wouldVote(s, j, i) }) {
			m.broken = "a replica that lacks a committed entry could be elected"
		}
	}
}

func (m *historyModel) step(s *historyState) {
	for i := range m.size {
		switch s.replicas[i].role {
		case following:
		case standing:
			m.win(*s, i)
		case leading:
			m.propose(s, i)
			m.commit(*s, i)
		}
		m.stand(*s, i)
		m.reboot(*s, i)
		m.waive(*s, i)
		for j := range m.size {
			if i != j {
				m.askForVote(*s, i, j)
				m.replicate(*s, i, j)
				m.gossip(*s, i, j)
				m.inquire(s, i, j)
			}
		}
	}
	m.harmAnother(*s)
}

func (m *historyModel) stand(s historyState, i int) {
	v := &s.replicas[i]
	granted := func(j int) bool {
		return j == i || s.replicas[j].peak >= v.term && (j == int(s.harmed) || m.wouldVote(&s, j, i))
	}
	if s.left.elections > 0 && v.role != leading && m.mayStand(&s, i) && m.most(&s, i, granted) {
		s.left.elections--
		v.raise(v.term + 1)
		v.voted, v.role, v.votes = true, standing, 1<<i
		m.next(s)
	}
}

func (m *historyModel) askForVote(s historyState, i, j int) {
	from, to := &s.replicas[i], &s.replicas[j]
	if from.role != standing || from.term < to.term || !m.passes(&s, i, j, raftpb.MsgVote) {
		return
	}
	if to.raise(from.term); !to.voted && m.wouldVote(&s, j, i) {
		to.voted, from.votes = true, from.votes|1<<j
	}
	m.next(s)
}

func (m *historyModel) win(s historyState, i int) {
	v := &s.replicas[i]
	if !m.most(&s, i, func(j int) bool { return v.votes>>j&1 != 0 }) {
		return
	}
	if s.elected>>v.term&1 != 0 {
		m.broken = "a term has two leaders"
	}
	s.elected |= 1 << v.term
	v.role, v.votes, v.match[i] = leading, 0, v.log.last.index
	v.log = v.log.with(modelEntry{term: v.term})
	m.next(s)
}

// propose changes the membership only once an entry of this term is committed, and every earlier change.
func (m *historyModel) propose(s *historyState, i int) {
	v := &s.replicas[i]
	members := &v.log.members
	add := func(kind entryKind, subject int, spend func(*historyBudget) *uint8) {
		next := *s
		if left := spend(&next.left); *left > 0 {
			*left--
			next.replicas[i].log = v.log.with(modelEntry{v.term, kind, uint8(subject)})
			m.next(next)
		}
	}
	free := func(*historyBudget) *uint8 { return new(uint8(1)) }
	add(plainEntry, 0, func(b *historyBudget) *uint8 { return &b.plain })
	if members.Index > uint64(v.commit) || v.term > 1 && s.committed.last.term < v.term {
		return
	}
	if members.joint() {
		if slices.Contains(members.Voters, changeID(i)) {
			add(endsSwap, 0, free)
		}
		return
	}
	if members.Suspension.Voter != 0 {
		add(reinstates, 0, free)
	}
	for j := range m.size {
		if j != i && members.votes(changeID(j)) {
			// Replicas 1 and 2 are alike until one of them has been elected or suspended.
			if alike := s.elected == 1<<1 && members.Index == 0 && j == 1; members.Suspension.Voter == 0 && !alike {
				add(suspends, j, func(b *historyBudget) *uint8 { return &b.suspensions })
			}
			if !members.votes(changeID(newcomer)) {
				for _, kind := range []entryKind{beginsSwap, beginsLevel6Swap} {
					add(kind, j, func(b *historyBudget) *uint8 { return &b.swaps })
				}
			}
		}
	}
}

func (m *historyModel) replicate(s historyState, i, j int) {
	from, to := &s.replicas[i], &s.replicas[j]
	if from.role != leading || from.term < to.term || !m.passes(&s, i, j, raftpb.MsgApp) || !s.membersAt(from.commit).has(changeID(j)) {
		return
	}
	to.raise(from.term)
	to.follow()
	if !from.log.holds(s.committed.upTo(to.commit)) {
		m.broken = "a leader replaces a committed entry"
	}
	to.voted, to.log, to.commit = true, from.log, max(to.commit, from.commit)
	to.heard = max(to.heard, to.commit)
	if !to.belowFloor() {
		to.endInquiry()
	}
	if m.passes(&s, j, i, raftpb.MsgAppResp) {
		from.match[j] = from.log.last.index
	}
	m.next(s)
}

// commit counts the leader's own disk only after a step that syncs it.
func (m *historyModel) commit(s historyState, i int) {
	v := &s.replicas[i]
	if synced := s; v.match[i] < v.log.last.index {
		synced.replicas[i].match[i] = v.log.last.index
		m.next(synced)
	}
	for index := v.log.last.index; index > v.commit && v.log.upTo(index).last.term == v.term; index-- {
		if !m.most(&s, i, func(j int) bool { return v.match[j] >= index }) {
			continue
		}
		if decided := v.log.upTo(index); decided.holds(s.committed) {
			s.committed = decided
		} else if !s.committed.holds(decided) {
			m.broken = "two entries are committed at one index"
			return
		}
		v.commit = uint8(s.membersAt(index).Index)
		v.heard = max(v.heard, v.commit)
		m.next(s)
		return
	}
}

// gossip is a node heartbeat, which tells of a committed change.
func (m *historyModel) gossip(s historyState, i, j int) {
	if to := &s.replicas[j]; s.replicas[i].heard > to.heard {
		to.heard = s.replicas[i].heard
		m.next(s)
	} else if to.role == following && !to.inDoubt && to.commit < to.heard && to.log.holds(s.committed.upTo(to.heard)) {
		to.commit = to.heard
		m.next(s)
	}
}

func (m *historyModel) waive(s historyState, i int) {
	v, current := &s.replicas[i], m.inForce(&s, i)
	see := func(id ID) sighting {
		return sighting{lost: id == changeID(int(s.harmed)) || m.flaw == needlessWaiver, waived: s.replicas[id.Node()-1].waived.long()}
	}
	kept := suspensions{logged: v.log.suspensions.logged, waived: v.waived.long()}
	if s.left.waivers > 0 && kept.shouldWaive(changeID(i), s.membersAt(v.heard), see) {
		s.left.waivers--
		v.waived = shorten(current.position)
		m.next(s)
	}
}

// reboot loses what a leader has not synced. The harmed replica may go back to any part of its log.
func (m *historyModel) reboot(s historyState, i int) {
	if s.left.reboots == 0 {
		return
	}
	s.left.reboots--
	v := &s.replicas[i]
	if v.role == leading {
		v.log = v.log.upTo(v.match[i])
	}
	v.follow()
	v.commit = min(v.commit, uint8(v.log.members.Index))
	v.inDoubt, v.heard, v.fence = true, v.commit, 0
	v.endInquiry()
	m.next(s)
	for length := int(v.log.last.index); i == int(s.harmed) && length >= 0; length-- {
		v.log = v.log.upTo(uint8(length))
		v.term, v.voted, v.waived, v.floor = max(v.log.last.term, 1), false, shortPosition{}, shortPosition{}
		v.commit = min(v.commit, uint8(v.log.members.Index))
		v.heard = v.commit
		m.next(s)
	}
}

// harmAnother does not wait for a suspended voter, unless the suspension has been waived.
func (m *historyModel) harmAnother(s historyState) {
	members := s.membersAt(s.committed.last.index)
	all, suspended := slices.Clone(s.replicas[:m.size]), members.Suspension
	if suspended.Voter != 0 {
		i := int(suspended.Voter.Node()) - 1
		if all = slices.Delete(all, i, i+1); i == int(s.harmed) {
			return
		}
	}
	behind := func(v historyReplica) bool {
		return v.inDoubt || v.belowFloor() || v.log != s.committed || uint64(v.commit) != members.Index || v.term != all[0].term ||
			suspended.Voter != 0 && v.waived.long() == suspended.position
	}
	led := func(v historyReplica) bool { return v.role == leading }
	if !slices.ContainsFunc(all, behind) && slices.ContainsFunc(all, led) {
		for range 2 {
			s.harmed = (s.harmed + 1) % roster.VotersMin
			m.next(s)
		}
	}
}

func (m *historyModel) tell(s *historyState, v *historyReplica) historyAnswer {
	last, waived := &v.log.members, v.waived.long()
	told := historyAnswer{term: v.term, last: v.log.last}
	if last.Index > uint64(v.commit) && last.votes(changeID(newcomer)) {
		told.proposed = v.log.upTo(uint8(last.Index))
	}
	switch m.flaw {
	case blindAnswer:
		last = s.membersAt(v.heard)
	case secretWaiver:
		waived = position{}
	case unfencedSwap:
		told.proposed = nil
	default:
	}
	told.upheld = shorten(upheld(s.membersAt(v.heard), last, waived))
	return told
}

func (a *historyAnswer) from(j int) *answer {
	in := &answer{question: question{fencing: true}, knowledge: knowledge{From: changeID(j), Term: uint64(a.term), Last: a.last.long(), Upheld: a.upheld.long()}}
	if a.proposed != nil {
		in.Proposed = a.proposed.members
	}
	return in
}

func (m *historyModel) inquire(s *historyState, i, j int) {
	if asker := &s.replicas[i]; asker.inDoubt || asker.belowFloor() {
		m.answer(*s, i, j, 0)
		if asker.fence > s.replicas[j].term {
			m.answer(*s, i, j, asker.fence)
		}
	}
}

// answer takes the steps of Host.receiveAnswer. The asker may or may not have waited long enough to conclude.
func (m *historyModel) answer(s historyState, i, j int, fence uint8) {
	asker, v, id := &s.replicas[i], &s.replicas[j], changeID(i)
	q := &inquiry{answers: map[roster.NodeID]*answer{}, fence: uint64(asker.fence)}
	for k := range asker.answers {
		if asker.answers[k].term != 0 {
			q.answers[changeID(k).Node()] = asker.answers[k].from(k)
		}
	}
	if asker.askedUnder != 0 {
		q.answeredBefore = s.membersAt(asker.askedUnder - 1).voting()
	}
	if v.raise(fence); v.role == leading {
		v.match[j] = v.log.last.index
	}
	asker.answers[j], asker.heard = m.tell(&s, v), max(asker.heard, v.heard)
	members := s.membersAt(asker.heard)
	q.add(changeID(j).Node(), asker.answers[j].from(j), members)
	if asker.fence = uint8(q.fence); q.maybeBeginRound(members, id) {
		asker.answers, asker.askedUnder = [historyReplicas]historyAnswer{}, asker.heard+1
	}
	m.next(s)
	if !members.has(id) || !q.settled(members, id) {
		return
	}
	saved := state{ID: id, Term: uint64(asker.term)}
	q.mend(&saved, members)
	if floor := shorten(saved.Floor); asker.inDoubt {
		asker.raise(uint8(saved.Term))
		asker.inDoubt, asker.voted, asker.floor = false, true, floor
		if q.partnerUpholds(members, id) {
			m.byPartner++
		} else {
			m.byOthers++
		}
	} else if floor.before(asker.floor) {
		asker.floor = floor
	}
	asker.endInquiry()
	m.next(s)
}
