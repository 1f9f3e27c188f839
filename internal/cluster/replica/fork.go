package replica

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// termStartsMax bounds a checkpoint's terms, since every Record carries them.
const termStartsMax = 16

var errForked = errors.New("it has acknowledged writes that its leader lacks, as after a vouch for an older disk; keep this disk")

// contradictsCommitted reports whether a leader has another entry where this replica has a committed one. Raft would leave
// such a replica behind for good, and say nothing.
func (r *replica) contradictsCommitted(m *raftpb.Message) bool {
	differs := func(theirs position) bool { return theirs.Index <= r.state.Commit && r.lacks(theirs) }
	return m.GetType() == raftpb.MsgApp && m.GetTerm() >= r.state.Term && (differs(position{m.GetLogTerm(), m.GetIndex()}) ||
		slices.ContainsFunc(m.GetEntries(), func(entry *raftpb.Entry) bool { return differs(positionOf(entry)) }))
}

// contradictedBy is contradictsCommitted for a snapshot, which Raft would put in place of the last copy of those entries.
func (r *replica) contradictedBy(in *note) bool {
	commit := r.state.Commit
	return in.Term >= r.state.Term && commit <= in.Point.Index && r.lacks(position{in.Point.Terms.termAt(commit), commit})
}

// termStarts lists the first entry of each of a log's latest terms. Copies of a checkpoint share it.
type termStarts []position

// termAt returns zero for an entry before them all.
func (starts termStarts) termAt(index uint64) (term uint64) {
	for _, start := range starts {
		if start.Index <= index {
			term = start.Term
		}
	}
	return term
}

// noteTermStart sees each entry before it is handed over.
func (r *replica) noteTermStart(entry position) {
	starts := r.handed.Terms
	if entry.Term != r.handed.Term {
		r.handed.Terms = append(slices.Clip(starts[max(0, len(starts)+1-termStartsMax):]), entry)
	}
}
