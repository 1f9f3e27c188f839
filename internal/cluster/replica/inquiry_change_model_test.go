package replica

import (
	"math/bits"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// This model has a change of membership, and no majority that can be fenced. The change is the entry of term 1, and is
// committed. Each replica acts on it from any moment after it has the entry. Replica 0 restarts once, having forgotten
// everything, and the disk of replica 1 may be full from then on. The last replica is the one that joins or leaves.

const (
	changeReplicas = 4
	changeTermMax  = 2
	changeEntry    = 1
	fullReplica    = 1
)

type changeReplica struct {
	term, log    uint8
	voted, knows bool
	role         modelRole
	// backers has a bit for each replica that has voted for this candidate, or has acknowledged this leader's entry.
	backers uint8
}

func (v *changeReplica) last() uint8 { return uint8(bits.Len8(v.log)) }

func (v *changeReplica) raise(term uint8) {
	if term > v.term {
		v.term, v.voted, v.role, v.backers = term, false, following, 0
	}
}

type changeAnswer struct {
	given, fencing, knows bool
	term, last            uint8
}

type changeState struct {
	replicas [changeReplicas]changeReplica
	phase    modelPhase
	full     bool
	// These are replica 0's. It has heardOfChange from an answer, and askedUnder is 1 or 2 for the membership of its first round.
	answers                     [changeReplicas]changeAnswer
	heardOfChange               bool
	fence, floor, askedUnder    uint8
	elected, committed, dropped uint8
}

// change is a scenario.
type change struct {
	before, after membership
	// full says that a disk is full, and makesRoom that it may take part again at any moment.
	full, makesRoom bool
}

const noJoiners flaw = "no wait for a voter that may have joined"

type changeModel struct {
	change
	flaw       flaw
	seen       map[changeState]struct{}
	open       []changeState
	broken     string
	clearances int
}

func changeID(i int) ID { return newID(roster.NodeID(i+1), 1) }

func changeIDs(replicas ...int) (ids []ID) {
	for _, i := range replicas {
		ids = append(ids, changeID(i))
	}
	return ids
}

func exploreChange(c change, flaw flaw) *changeModel {
	c.after.position = position{Term: 1, Index: 1}
	m := &changeModel{change: c, flaw: flaw, seen: map[changeState]struct{}{}}
	for holders := range uint8(1 << changeReplicas) {
		s := changeState{elected: changeEntry, committed: changeEntry}
		for i := range s.replicas {
			s.replicas[i] = changeReplica{term: 1, voted: true, log: holders >> i & changeEntry}
		}
		if backs(&m.before, holders) {
			m.visit(s)
		}
	}
	for len(m.open) > 0 && m.broken == "" {
		s := m.open[len(m.open)-1]
		m.open = m.open[:len(m.open)-1]
		m.stepRecovery(s)
		for i := range changeReplicas {
			m.learn(s, i)
			m.stand(s, i)
			for j := range changeReplicas {
				m.deliver(s, i, j)
			}
		}
	}
	return m
}

func backs(members *membership, backers uint8) bool {
	return members.majority(func(id ID) bool { return backers>>(id.Node()-1)&1 != 0 })
}

func (m *changeModel) members(knows bool) *membership {
	if knows {
		return &m.after
	}
	return &m.before
}

func (s *changeState) takesPart(i int) bool {
	return (i != 0 || s.phase != inDoubt) && (i != fullReplica || !s.full)
}

func (m *changeModel) visit(s changeState) {
	if _, known := m.seen[s]; known {
		return
	}
	if s.committed&s.dropped != 0 {
		m.broken = "a leader lacks a committed entry"
	}
	if m.couldElectALoser(&s) {
		m.broken = "a replica that lacks a committed entry could be elected"
	}
	m.seen[s] = struct{}{}
	m.open = append(m.open, s)
}

// couldElectALoser looks one election ahead, in any later term.
func (m *changeModel) couldElectALoser(s *changeState) bool {
	for i, candidate := range s.replicas {
		var votes uint8
		for j, v := range s.replicas {
			if s.takesPart(j) && candidate.last() >= v.last() && (j != 0 || candidate.last() >= s.floor) {
				votes |= 1 << j
			}
		}
		members := m.members(candidate.knows)
		if s.committed&^candidate.log != 0 && votes>>i&1 != 0 && members.votes(changeID(i)) && backs(members, votes) {
			return true
		}
	}
	return false
}

func (m *changeModel) learn(s changeState, i int) {
	if v := &s.replicas[i]; v.log&changeEntry != 0 && s.takesPart(i) {
		v.knows = true
		if !m.after.votes(changeID(i)) {
			v.role, v.backers = following, 0
		}
		m.visit(s)
	}
}

func (m *changeModel) stand(s changeState, i int) {
	v := &s.replicas[i]
	var atTerm uint8
	for j := range s.replicas {
		if s.replicas[j].term >= v.term {
			atTerm |= 1 << j
		}
	}
	members := m.members(v.knows)
	runsAhead := s.phase == beforeRestart && !backs(members, atTerm)
	if v.term >= changeTermMax || runsAhead || !s.takesPart(i) || !members.votes(changeID(i)) || i == 0 && v.last() < s.floor {
		return
	}
	v.raise(v.term + 1)
	v.voted, v.role, v.backers = true, standing, 1<<i
	m.visit(s)
}

func (m *changeModel) deliver(s changeState, i, j int) {
	from, to := &s.replicas[i], &s.replicas[j]
	if i == j || from.role == following || from.term < to.term || !s.takesPart(i) || !s.takesPart(j) {
		return
	}
	to.raise(from.term)
	m.visit(s)
	switch entry := uint8(1) << from.term >> 1; {
	case from.role == standing && !to.voted && from.last() >= to.last() && (j != 0 || from.last() >= s.floor):
		to.voted = true
		if from.backers |= 1 << j; backs(m.members(from.knows), from.backers) {
			if s.elected&entry != 0 {
				m.broken = "a term has two leaders"
			}
			s.elected, s.dropped = s.elected|entry, s.dropped|(entry-1)&^from.log
			from.role, from.backers, from.log = leading, 1<<i, from.log|entry
		}
	case from.role == leading:
		to.log, to.voted, to.role, to.backers = from.log, true, following, 0
		if from.backers |= 1 << j; backs(m.members(from.knows), from.backers) {
			s.committed |= entry
		}
	default:
		return
	}
	m.visit(s)
}

func (m *changeModel) stepRecovery(s changeState) {
	if room := s; s.full && m.makesRoom {
		room.full = false
		m.visit(room)
	}
	switch s.phase {
	case beforeRestart:
		s.phase, s.replicas[0], s.full = inDoubt, changeReplica{}, m.full
		if s.full {
			s.replicas[fullReplica].role, s.replicas[fullReplica].backers = following, 0
		}
		m.visit(s)
	case inDoubt:
		for j := 1; j < changeReplicas; j++ {
			m.answer(s, j, 0)
			m.answer(s, j, s.fence)
		}
	case outOfDoubt:
	}
}

func (m *changeModel) answerOf(j int, a changeAnswer) *answer {
	in := &answer{
		question:  question{Asker: changeID(0), fencing: a.fencing},
		knowledge: knowledge{From: changeID(j), Term: uint64(a.term), Last: position{Term: uint64(a.last)}},
	}
	if a.last > 0 && !a.knows && m.flaw != noJoiners {
		in.Proposed = m.after
	}
	return in
}

// answer takes the steps of Host.receiveAnswer.
func (m *changeModel) answer(s changeState, j int, fence uint8) {
	q := &inquiry{answers: map[roster.NodeID]*answer{}, fence: uint64(s.fence)}
	for k, a := range s.answers {
		if a.given {
			q.answers[changeID(k).Node()] = m.answerOf(k, a)
		}
	}
	if s.askedUnder != 0 {
		q.answeredBefore = m.members(s.askedUnder == 2).voting()
	}
	v, asker := &s.replicas[j], changeID(0)
	if s.takesPart(j) {
		v.raise(fence)
	}
	s.answers[j], s.heardOfChange = changeAnswer{true, s.takesPart(j), v.knows, v.term, v.last()}, s.heardOfChange || v.knows
	members := m.members(s.heardOfChange)
	q.add(changeID(j).Node(), m.answerOf(j, s.answers[j]), members)
	if s.fence = uint8(q.fence); q.maybeBeginRound(members, asker) {
		s.answers, s.askedUnder = [changeReplicas]changeAnswer{}, 1
		if s.heardOfChange {
			s.askedUnder = 2
		}
	}
	if q.settled(members, asker) {
		saved := state{ID: asker}
		q.mend(&saved, members)
		s.replicas[0] = changeReplica{term: uint8(saved.Term), voted: true}
		s.phase, s.floor = outOfDoubt, uint8(saved.Floor.Term)
		s.answers, s.heardOfChange, s.fence, s.askedUnder = [changeReplicas]changeAnswer{}, false, 0, 0
		m.clearances++
	}
	m.visit(s)
}

var (
	joinsThree  = change{before: membership{Voters: changeIDs(0, 1, 2)}, after: membership{Voters: changeIDs(0, 1, 3), Outgoing: changeIDs(0, 1, 2)}}
	leavesThree = change{before: membership{Voters: changeIDs(0, 1, 2), Outgoing: changeIDs(0, 1, 3)}, after: membership{Voters: changeIDs(0, 1, 2)}}
	joinsTwo    = change{before: membership{Voters: changeIDs(0, 1)}, after: membership{Voters: changeIDs(0, 1, 3), Outgoing: changeIDs(0, 1)}}
	leavesTwo   = change{before: membership{Voters: changeIDs(0, 1), Outgoing: changeIDs(0, 1, 3)}, after: membership{Voters: changeIDs(0, 1)}}
)

func (c change) besideAFullDisk(makesRoom bool) change {
	c.full, c.makesRoom = true, makesRoom
	return c
}

func TestNoChangeOfMembershipBreaksRecoveryWithoutAFence(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, c := range map[string]change{
		"one joins two": joinsTwo, "one leaves two": leavesTwo,
		"one joins beside a full disk": joinsThree.besideAFullDisk(true), "one leaves beside a disk that stays full": leavesThree.besideAFullDisk(false),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if m := exploreChange(c, noFlaw); m.broken != "" || m.clearances == 0 {
				t.Errorf("with %d clearances in %d states: %s", m.clearances, len(m.seen), m.broken)
			}
		})
	}
}

func TestRecoveryWithoutAFenceNeedsTheAnswerOfAVoterThatHasJoined(t *testing.T) {
	if exploreChange(joinsThree.besideAFullDisk(true), noJoiners).broken == "" {
		t.Error("the model finds no fault")
	}
}

// The voter that has left does not know it, and leads by replica 0's forgotten vote and acknowledgement.
func TestKnownBugAnOldDiskBesideAFullOneForgetsALeaderThatHasJustLeft(t *testing.T) {
	m := exploreChange(leavesThree.besideAFullDisk(true), noFlaw)
	knownbug.ExpectUnsized(t, m.broken == "", "%s", m.broken)
}
