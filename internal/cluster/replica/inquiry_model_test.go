package replica

import (
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

var modelTerms = flag.Uint("model-terms", 2, "the last term with an election in the model of recovery")

// The model is Raft with one entry for each term, around the product's own inquiry. Voter 0 restarts
// once, at any moment, and has then forgotten everything or nothing. Every order of steps is tried,
// so any voter may be silent for any time.

type modelRole uint8

const (
	following modelRole = iota
	standing
	leading
)

type modelVoter struct {
	term uint8
	// log has a bit for each term whose entry it holds.
	log   uint8
	voted bool
	role  modelRole
	// backers counts a candidate's votes, or a leader's acknowledgements.
	backers uint8
	// backedBy0 keeps a leader from counting voter 0 twice.
	backedBy0 bool
	// Its latest answer to voter 0. The term is one too high, and zero without an answer.
	answeredTerm, answeredLast uint8
}

// last returns the term of the last entry, which orders logs.
func (v *modelVoter) last() uint8 { return uint8(bits.Len8(v.log)) }

func (v *modelVoter) raise(term uint8) {
	if term > v.term {
		v.term, v.voted, v.role, v.backers, v.backedBy0 = term, false, following, 0, false
	}
}

// key packs a voter into a number. Terms must be under 8.
func (v *modelVoter) key() uint32 {
	key := uint32(v.term|v.backers<<3|uint8(v.role)<<6)<<24 | uint32(v.answeredTerm|v.answeredLast<<4)<<16 | uint32(v.log)<<8
	if v.voted {
		key |= 1
	}
	if v.backedBy0 {
		key |= 2
	}
	return key
}

type modelPhase uint8

const (
	beforeRestart modelPhase = iota
	inDoubt
	outOfDoubt
)

type modelState struct {
	voters [roster.VotersMax]modelVoter
	phase  modelPhase
	// These are voter 0's. The floor is a term, like modelVoter.last.
	fence, floor uint8
	// These have a bit for each term that has had a leader, whose entry is committed, and whose entry a later leader lacked.
	elected, committed, dropped uint8
}

// modelKey is the same for states that differ only in the order of the voters after the first.
type modelKey [roster.VotersMax + 2]uint32

func (s *modelState) key() (key modelKey) {
	for i := range s.voters {
		key[i] = s.voters[i].key()
	}
	slices.Sort(key[1:roster.VotersMax])
	key[roster.VotersMax] = uint32(s.phase)<<16 | uint32(s.fence)<<8 | uint32(s.floor)
	key[roster.VotersMax+1] = uint32(s.elected)<<16 | uint32(s.committed)<<8 | uint32(s.dropped)
	return key
}

// flaw is a part of the rule that a run of the model leaves out.
type flaw string

const (
	noFlaw         flaw = ""
	noFence        flaw = "a majority's answers without a fence"
	leadersWord    flaw = "the word of a leader that a majority follows"
	noSteps        flaw = "terms that run ahead of the majority"
	noFloor        flaw = "no floor"
	countingItself flaw = "a majority that includes the asker"
)

type recoveryModel struct {
	size    int
	termMax uint8
	flaw    flaw
	members membership
	seen    map[modelKey]struct{}
	open    []modelState
	broken  string
	// clearances counts the steps in which voter 0 left its doubt while another voter had not answered.
	clearances int
}

func explore(size int, termMax uint8, flaw flaw) *recoveryModel {
	m := &recoveryModel{size: size, termMax: termMax, flaw: flaw, seen: map[modelKey]struct{}{}}
	for i := range size {
		m.members.Voters = append(m.members.Voters, newID(roster.NodeID(i+1), 1))
	}
	for m.visit(modelState{}); len(m.open) > 0 && m.broken == ""; {
		s := m.open[len(m.open)-1]
		m.open = m.open[:len(m.open)-1]
		m.stepRecovery(s)
		for i := range size {
			m.stand(s, i)
			for j := range size {
				if i != j && s.voters[i].term >= s.voters[j].term {
					m.deliver(s, i, j)
				}
			}
		}
	}
	return m
}

func (m *recoveryModel) visit(s modelState) {
	key := s.key()
	if _, known := m.seen[key]; known {
		return
	}
	if s.committed&s.dropped != 0 {
		m.broken = "a leader lacks a committed entry"
	}
	if m.couldElectALoser(&s) {
		m.broken = "a voter that lacks a committed entry could be elected"
	}
	m.seen[key] = struct{}{}
	m.open = append(m.open, s)
}

// couldElectALoser looks one election ahead, in any later term.
func (m *recoveryModel) couldElectALoser(s *modelState) bool {
	return slices.ContainsFunc(s.voters[:m.size], func(candidate modelVoter) bool {
		var votes uint8
		for j, v := range s.voters[:m.size] {
			barred := j == 0 && (s.phase == inDoubt || candidate.last() < s.floor)
			if !barred && candidate.last() >= v.last() {
				votes++
			}
		}
		return votes >= m.quorum() && s.committed&^candidate.log != 0
	})
}

func (m *recoveryModel) quorum() uint8 { return uint8(m.size/2 + 1) }

// majorityTerm returns the highest term that a majority has reached.
func (m *recoveryModel) majorityTerm(s *modelState) uint8 {
	var terms [roster.VotersMax]uint8
	for i := range s.voters {
		terms[i] = s.voters[i].term
	}
	slices.Sort(terms[:])
	return terms[roster.VotersMax-m.quorum()]
}

func (m *recoveryModel) stand(s modelState, i int) {
	v := &s.voters[i]
	if i == 0 && (s.phase == inDoubt || v.last() < s.floor) {
		return
	}
	// The proof needs terms to rise in steps only until the restart.
	runsAhead := s.phase == beforeRestart && m.majorityTerm(&s) < v.term
	if v.term >= m.termMax || runsAhead && m.flaw != noSteps {
		return
	}
	v.raise(v.term + 1)
	v.voted, v.role, v.backers = true, standing, 1
	m.visit(s)
}

// deliver lets voter j hear of voter i's term, and also lets it answer i's request for a vote or i's entry.
func (m *recoveryModel) deliver(s modelState, i, j int) {
	from, to := &s.voters[i], &s.voters[j]
	if s.phase == inDoubt && min(i, j) == 0 {
		return
	}
	if to.term < from.term {
		to.raise(from.term)
		m.visit(s)
	}
	barred := j == 0 && from.last() < s.floor
	willing := !to.voted && from.last() >= to.last() && !barred
	switch entry := uint8(1) << from.term >> 1; {
	case from.role == standing && willing:
		to.voted = true
		if from.backers++; from.backers == m.quorum() {
			if s.elected&entry != 0 {
				m.broken = "a term has two leaders"
			}
			s.elected, s.dropped = s.elected|entry, s.dropped|(entry-1)&^from.log
			from.role, from.backers, from.log = leading, 1, from.log|entry
		}
	case from.role == leading && to.log != from.log:
		to.log, to.voted, to.role, to.backers = from.log, true, following, 0
		if j != 0 || !from.backedBy0 {
			from.backers++
		}
		from.backedBy0 = from.backedBy0 || j == 0
		if from.backers >= m.quorum() {
			s.committed, from.backers, from.backedBy0 = s.committed|entry, m.quorum(), false
		}
	default:
		return
	}
	m.visit(s)
}

func (m *recoveryModel) stepRecovery(s modelState) {
	if s.phase == beforeRestart {
		s.phase = inDoubt
		for _, s.voters[0] = range []modelVoter{{}, {term: s.voters[0].term, log: s.voters[0].log}} {
			m.visit(s)
		}
		return
	}
	if s.phase == outOfDoubt && s.voters[0].last() >= s.floor {
		return
	}
	var answers uint8
	for j := 1; j < m.size; j++ {
		answers += min(1, s.voters[j].answeredTerm)
		m.answer(s, j, 0)
		if s.voters[j].term < s.fence {
			m.answer(s, j, s.fence)
		}
	}
	if answers+1 < m.quorum() {
		return
	}
	q := m.inquiry(&s)
	settled := q.settled(&m.members, m.members.Voters[0])
	switch m.flaw {
	case noFence:
		settled = q.canFence(&m.members)
	case leadersWord:
		settled = slices.ContainsFunc(s.voters[:], func(v modelVoter) bool {
			return v.role == leading && v.answeredLast == v.term && q.reached(&m.members, uint64(v.term))
		})
	default:
	}
	if settled {
		m.conclude(s, q)
	}
}

func (m *recoveryModel) answerOf(j int, term, last uint8) *answer {
	return &answer{question: question{fencing: true}, knowledge: knowledge{From: m.members.Voters[j], Term: uint64(term), Last: position{Term: uint64(last)}}}
}

func (m *recoveryModel) inquiry(s *modelState) *inquiry {
	q := &inquiry{answers: map[roster.NodeID]*answer{}, fence: uint64(s.fence)}
	for j, v := range s.voters {
		if v.answeredTerm != 0 {
			q.answers[m.members.Voters[j].Node()] = m.answerOf(j, v.answeredTerm-1, v.answeredLast)
		}
	}
	if m.flaw == countingItself {
		q.answers[m.members.Voters[0].Node()] = m.answerOf(0, s.fence, 0)
	}
	return q
}

func (m *recoveryModel) answer(s modelState, j int, fence uint8) {
	v := &s.voters[j]
	v.raise(fence)
	v.answeredTerm, v.answeredLast = v.term+1, v.last()
	if s.fence == 0 {
		q, in := m.inquiry(&s), m.answerOf(j, v.term, v.last())
		q.add(in.From.Node(), in, &m.members)
		s.fence = uint8(q.fence)
	}
	if m.flaw != noFence && m.flaw != leadersWord {
		s.dropUnfencedAnswers()
	}
	m.visit(s)
}

// dropUnfencedAnswers keeps of them only the terms, until those have given the fence. Their logs
// could only raise the floor, so the model allows more than the product, in far fewer states.
func (s *modelState) dropUnfencedAnswers() {
	for j := range s.voters {
		switch v := &s.voters[j]; {
		case s.fence == 0:
			v.answeredLast = 0
		case v.answeredTerm <= s.fence:
			v.answeredTerm, v.answeredLast = 0, 0
		}
	}
}

// conclude ends voter 0's doubt, or lowers its floor.
func (m *recoveryModel) conclude(s modelState, q *inquiry) {
	asker := &s.voters[0]
	saved := state{ID: m.members.Voters[0], Term: uint64(asker.term)}
	q.mend(&saved, &m.members)
	if s.phase == inDoubt {
		asker.term, asker.voted = uint8(saved.Term), saved.Vote != 0
		s.phase, s.floor = outOfDoubt, uint8(saved.Floor.Term)
		if !q.allAnswered(&m.members, saved.ID) {
			m.clearances++
		}
	}
	s.floor, s.fence = min(s.floor, uint8(saved.Floor.Term)), uint8(q.fence)
	if m.flaw == noFloor || asker.last() >= s.floor {
		s.floor, s.fence = 0, 0
	}
	for j := range s.voters {
		s.voters[j].answeredTerm, s.voters[j].answeredLast = 0, 0
	}
	m.visit(s)
}

func TestNoOrderOfStepsBreaksRecovery(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for size := roster.VotersMin; size <= roster.VotersMax; size++ {
		t.Run(fmt.Sprint(size, " voters"), func(t *testing.T) {
			t.Parallel()
			m := explore(size, uint8(*modelTerms), noFlaw)
			if m.broken != "" || (m.clearances > 0) != (size == roster.VotersMax) {
				t.Errorf("with %d clearances beside a silent voter: %s", m.clearances, m.broken)
			}
			t.Logf("%d states", len(m.seen))
		})
	}
}

func TestRecoveryNeedsEachPartOfItsRule(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, flaw := range []flaw{noFence, leadersWord, noSteps, noFloor, countingItself} {
		t.Run(string(flaw), func(t *testing.T) {
			t.Parallel()
			m := explore(roster.VotersMax, uint8(*modelTerms), flaw)
			if m.broken == "" {
				t.Error("the model finds no fault")
			}
			t.Logf("%s, within %d states", m.broken, len(m.seen))
		})
	}
}
