package replica

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// inquiry decides when a restarted replica has heard enough. journal/recovery-by-a-majority.md has the proof.
//
// The replica may have forgotten votes and acknowledgements that a silent node still counts on.
// A majority's first answers give the fence, and no forgotten vote is for a later term. Once a
// majority has reached that term, it holds every entry that a forgotten acknowledgement can commit.
type inquiry struct {
	// answers holds each node's latest since the restart.
	answers map[roster.NodeID]*answer
	// fence is a term in which nobody had been elected before the restart. It is
	// zero until a majority has answered, and then never changes.
	fence uint64
	// round counts how often all were asked again for lack of a fence, and answeredBefore lists the voters of the last time.
	round          uint64
	answeredBefore []ID
}

func (q *inquiry) add(from roster.NodeID, in *answer, members *membership) {
	if q.answers == nil {
		q.answers = map[roster.NodeID]*answer{}
	}
	q.answers[from] = in
	if q.fence == 0 && q.canFence(members) {
		q.fence = q.highestTerm() + 1
	}
}

// of returns a replica's answer, or nil. A node that has lost its disk, or holds a later
// life of the replica, knows nothing of what it acknowledged.
func (q *inquiry) of(id ID) *answer {
	if in := q.answers[id.Node()]; in != nil && in.From == id {
		return in
	}
	return nil
}

// heeded returns the membership of which a majority must be fenced. The swap that replaces a suspended voter has no majority without
// the asker. Its partner stands in for that of the outgoing voters, also if it has the swap's end in its log. But that may be
// committed, so the new voters' majority is then needed too. The partner is one of those.
func (q *inquiry) heeded(members *membership) *membership {
	for _, partner := range members.Suspension.partners(members) {
		if in := q.of(partner); in != nil && members.joint() && in.Upheld == members.Suspension.position && in.Proposed.Index > members.Index {
			return &in.Proposed
		}
	}
	return members
}

// canFence reports whether a majority has answered that would obey a fence. The asker is not among them.
func (q *inquiry) canFence(members *membership) bool { return q.reached(members, 0) }

// reached reports whether a majority has a term or a later one on disk.
func (q *inquiry) reached(members *membership, term uint64) bool {
	return q.heeded(members).majority(func(id ID) bool {
		in := q.of(id)
		return in != nil && in.fencing && in.Term >= term
	})
}

// allAnswered reports whether every other voter has answered. Another life on the asker's
// node need not, since the two never ran at once, and so were never in one majority.
func (q *inquiry) allAnswered(members *membership, asker ID) bool {
	return !slices.ContainsFunc(members.voting(), func(id ID) bool { return id.Node() != asker.Node() && q.of(id) == nil })
}

// joinersAnswered reports whether the voters of every proposed membership have answered. One
// of them may know that it is committed, and lead by a forgotten vote or commit by a forgotten acknowledgement.
func (q *inquiry) joinersAnswered(members *membership, asker ID) bool {
	silent := func(id ID) bool { return id.Node() != asker.Node() && q.answers[id.Node()] == nil }
	for _, in := range q.answers {
		if in.Proposed.Index > members.Index && slices.ContainsFunc(in.Proposed.voting(), silent) {
			return false
		}
	}
	return true
}

// partnerUpholds reports whether the asker has decided nothing without one other voter since a suspension, and that one has answered.
func (q *inquiry) partnerUpholds(members *membership, asker ID) bool {
	in := q.of(members.Suspension.partnerOf(asker, members))
	return in != nil && in.Upheld == members.Suspension.position && q.heeded(members) == members
}

// settled reports whether the answers suffice. Where no majority
// can be fenced, it takes a partner's, or else the second answers of all the other voters.
func (q *inquiry) settled(members *membership, asker ID) bool {
	if q.partnerUpholds(members, asker) {
		return true
	}
	if q.canFence(members) {
		return q.fence != 0 && q.reached(members, q.fence) && !q.fearsSecondOldDisk(members, asker)
	}
	return q.allAnswered(members, asker) && q.allAnsweredBefore(members, asker) && q.joinersAnswered(members, asker)
}

// fearsSecondOldDisk reports whether a silent voter may hold the only copy of what it committed with the asker and another unproven
// one. Five voters must survive the loss of any two.
func (q *inquiry) fearsSecondOldDisk(members *membership, asker ID) bool {
	silent := func(id ID) bool { return id.Node() != asker.Node() && q.answers[id.Node()] == nil }
	proven := func(id ID) bool { return q.of(id) != nil && !q.of(id).Unproven }
	return len(members.Voters) >= roster.VotersMax && slices.ContainsFunc(members.voting(), silent) && !members.majority(proven)
}

// mostAreUnproven reports whether a majority may have committed entries without any voter whose disk is known to be current.
// An answer from a full disk does not say which it is. Beside a suspended voter, every majority has had the partner in it.
func (q *inquiry) mostAreUnproven(members *membership, asker ID) bool {
	unproven := func(id ID) bool {
		in := q.of(id)
		return in == nil || in.Unproven || !in.fencing
	}
	if q.partnerUpholds(members, asker) {
		return unproven(members.Suspension.partnerOf(asker, members))
	}
	return q.heeded(members).majority(unproven)
}

func (q *inquiry) allAnsweredBefore(members *membership, asker ID) bool {
	return !slices.ContainsFunc(without(members.voting(), q.answeredBefore...), func(id ID) bool { return id.Node() != asker.Node() })
}

// maybeBeginRound discards the first answers once all are in, if no fence follows. Until the last of them, a leader could
// commit an entry with a forgotten acknowledgement and that of a voter which had answered, and then lose its own copy in a crash.
func (q *inquiry) maybeBeginRound(members *membership, asker ID) bool {
	if q.canFence(members) || !q.allAnswered(members, asker) || !q.joinersAnswered(members, asker) || q.allAnsweredBefore(members, asker) {
		return false
	}
	q.answers, q.answeredBefore = nil, members.voting()
	q.round++
	return true
}

// alias is the id under which this round asks. Every feature level's answer repeats that, so a late one of an earlier round shows.
func (q *inquiry) alias(asker ID) ID { return asker ^ ID(q.round<<nodeBits) }

func (q *inquiry) highestTerm() (term uint64) {
	for _, in := range q.answers {
		term = max(term, in.Term)
	}
	return term
}

// takeFloor sets a state's floor to the end of the longest log.
func (q *inquiry) takeFloor(s *state, members *membership) {
	var floor position
	for _, in := range q.answers {
		s.Needed = later(s.Needed, in.Committed)
		// Only a voter can be elected, so a floor at the end of another's log might never be reached.
		if members.votes(in.From) {
			floor = later(floor, in.Last)
		}
	}
	s.Floor = later(floor, s.Needed)
}

// mend makes a state honour all that it may have forgotten, once the inquiry is settled.
func (q *inquiry) mend(s *state, members *membership) {
	s.Term, s.Vote = max(s.Term, q.highestTerm()), uint64(s.ID)
	q.takeFloor(s, members)
}
