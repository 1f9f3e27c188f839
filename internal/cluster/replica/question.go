package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// question is the side call by which a replica in doubt asks what a node knows.
type question struct {
	Group fsm.Group
	Asker ID
	// fencing is set in every question, and in the answer of a node that obeys a fence. Other answers have a tag of their own.
	fencing bool
	// Fence, unless zero, is a term that the replica must reach before it answers.
	Fence uint64
}

func (*question) tag() tag { return tagFencingQuestion }

func (q *question) Code(c *codec.Coder) {
	codec.Uint(c, &q.Group)
	codec.Uint(c, &q.Asker)
	if q.fencing {
		codec.Uint(c, &q.Fence)
	}
	if q.Fence >= counterLimit {
		c.Fail("term %d", q.Fence)
	}
}

// knowledge is how far a replica has got.
type knowledge struct {
	From ID
	Term uint64
	// Last is the end of the log, and Committed the last entry known to be committed.
	Last, Committed position
	// Proposed is the membership at the end of the log, if that is not known to be committed. Only a changingAnswer carries it.
	Proposed membership
	// Upheld is the entry of the suspension that it upholds, or zero. Only a changingAnswer carries it.
	Upheld position
}

// lastMembers returns the membership at the end of the log.
func (r *replica) lastMembers() membership {
	members := r.handed.Members
	for _, entry := range r.log.after(r.handed.Index) {
		members, _ = members.after(entry)
	}
	return members
}

func (r *replica) knowledge() knowledge {
	if r.host.forked {
		return knowledge{From: r.state.ID, Term: r.state.Term}
	}
	committed := later(r.state.Needed, position{r.log.term(r.state.Commit), r.state.Commit})
	known := knowledge{From: r.state.ID, Term: r.state.Term, Last: r.log.last(), Committed: committed}
	members := r.lastMembers()
	if members.Index > r.state.Commit {
		known.Proposed = members
	}
	known.Upheld = upheld(&r.group.members, &members, r.state.Waived)
	return known
}

// answer is what a node knows. One without a replica knows only Members, if that.
type answer struct {
	question
	// Boot is the asker's, so that it takes no answer from before its restart.
	Boot uint64
	knowledge
	Members membership
	// Match is the last entry that the asker has acknowledged to this leader.
	Match position
	// Unproven is set by a replica that is in doubt or below its floor. A plain answer does not carry it.
	Unproven bool
}

// doubtfulAnswer is a fencing answer with Unproven set.
type doubtfulAnswer answer

func (*doubtfulAnswer) tag() tag { return tagDoubtfulAnswer }

func (a *doubtfulAnswer) Code(c *codec.Coder) {
	(*answer)(a).Code(c)
	codec.Bool(c, &a.Unproven)
}

// changingAnswer is any answer with Proposed or Upheld set.
type changingAnswer answer

func (*changingAnswer) tag() tag { return tagChangingAnswer }

func (a *changingAnswer) Code(c *codec.Coder) {
	codec.Bool(c, &a.fencing)
	(*doubtfulAnswer)(a).Code(c)
	a.Proposed.Code(c)
	a.Upheld.Code(c)
}

// formOf returns the fullest form that an answer needs.
func (h *Host) formOf(out *answer) item {
	switch {
	case out.Proposed.Index != 0 || out.Upheld.Index != 0:
		return (*changingAnswer)(out)
	case out.Unproven && out.fencing:
		return (*doubtfulAnswer)(out)
	}
	return out
}

func (a *answer) tag() tag {
	if a.fencing {
		return tagFencingAnswer
	}
	return tagAnswer
}

func (a *answer) Code(c *codec.Coder) {
	a.question.Code(c)
	codec.Uint(c, &a.Boot)
	codec.Uint(c, &a.From)
	codec.Uint(c, &a.Term)
	a.Last.Code(c)
	a.Committed.Code(c)
	a.Members.Code(c)
	a.Match.Code(c)
	codec.Bool(c, new(bool)) // unused, but release 0.6.0 reads it
	if a.Term >= counterLimit {
		c.Fail("term %d", a.Term)
	}
}

func (h *Host) receiveQuestion(from *peer, in *question) {
	g := h.groupByName[in.Group]
	if g == nil || in.Asker.Node() != from.id {
		h.counters[messagesRejected]++
		return
	}
	if g.stopped != "" {
		return // It must not pass for a node that has nothing.
	}
	blank := answer{question: *in, Boot: from.boot}
	if h.diskFull {
		blank.fencing = false // It can store no term.
		h.answerFromFullDisk(g, blank)
		return
	}
	if heir := h.forkedHeirIn(g); heir != 0 {
		blank.From, blank.Members, blank.fencing = heir, g.members, false
		h.addToFrame(from.id, &blank)
		return
	}
	if h.answersFromMemory() {
		h.answerFromHungDisk(g, blank)
		return
	}
	if r := g.replica; r != nil && r.trust() != Empty {
		r.obeyFence(in.Fence)
	}
	h.answer(g, blank)
}

// answer fills an answer in, and sends it once all that it tells of is durable.
// A floor at an entry that a crash then lost could never be reached.
func (h *Host) answer(g *group, out answer) {
	if r := g.replica; r != nil && r.trust() != Empty {
		r.recallMembers()
		out.knowledge = r.knowledge()
		match := r.match(out.Asker)
		out.Match = position{r.log.term(match), match}
		out.Unproven = r.trust() != Current
	}
	out.Members = g.members
	form := h.formOf(&out)
	h.afterSync(func() { h.addToFrame(out.Asker.Node(), form) })
}

// match returns the last entry that a member has acknowledged to this leader, or zero.
func (r *replica) match(member ID) (index uint64) {
	r.eachProgress(func(id ID, progress *tracker.Progress) {
		if id == member {
			index = progress.Match
		}
	})
	return index
}

// eachProgress visits what a leader knows of the other members. It visits none
// on a follower.
func (r *replica) eachProgress(visit func(ID, *tracker.Progress)) {
	if r.lead == nil {
		return
	}
	var progress tracker.Progress
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, current tracker.Progress) {
		progress = current
		if ID(id) != r.state.ID {
			visit(ID(id), &progress)
		}
	})
}
