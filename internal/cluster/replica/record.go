package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Record is one atomic change to what the Log keeps for a group. Saved.Apply
// defines its meaning.
type Record struct {
	Group fsm.Group
	// State replaces the group's previous one. It is opaque to the Log, and never empty.
	State []byte
	// Clear discards all earlier entries.
	Clear bool
	// Compact, unless zero, discards the entries up to and including this index.
	Compact uint64
	// Entries are consecutive, and replace any from their first index on.
	Entries []*raftpb.Entry
	// Release, unless zero, has the Log keep the entries up to and including this index only on its disk.
	// They are committed. It is not stored.
	Release uint64
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Coder) {
	codec.Uint(c, &r.Group)
	codec.Bytes(c, &r.State)
	codec.Bool(c, &r.Clear)
	codec.Uint(c, &r.Compact)
	codec.SliceOf(c, &r.Entries, codeEntry)
}

// Vote returns the replica that wrote a record, its term, and whom it has voted for in that, if anyone.
func (r *Record) Vote() (voter ID, term uint64, candidate ID, _ error) {
	var saved state
	err := codec.Decode(r.State, &saved)
	return saved.ID, saved.Term, ID(saved.Vote), err
}

// wholeEntry holds an entry and the numbers that it points to in one object. A node
// keeps some hundred thousand entries, which every collection has to mark.
type wholeEntry struct {
	raftpb.Entry
	index, term uint64
	kind        raftpb.EntryType
}

// codeEntry never writes to an entry that it encodes, since goroutines share those.
func codeEntry(c *codec.Coder, entry **raftpb.Entry) {
	e := *entry
	index, term, kind, data := e.GetIndex(), e.GetTerm(), e.GetType(), e.GetData()
	codec.Uint(c, &index)
	codec.Uint(c, &term)
	codec.Int(c, &kind)
	codec.Bytes(c, &data)
	if c.Decoding() {
		whole := &wholeEntry{index: index, term: term, kind: kind}
		whole.Index, whole.Term, whole.Type, whole.Data = &whole.index, &whole.term, &whole.kind, data
		*entry = &whole.Entry
	}
}

// Saved is what the Log keeps for one group.
type Saved struct {
	State   []byte
	Entries []*raftpb.Entry
}

// Apply folds in the group's next record. A Log may forget a record once a later
// one exists and all its entries are discarded. Entries that do not connect to
// the earlier ones replace them, and the Host checks for gaps when it starts.
func (s *Saved) Apply(r *Record) {
	s.State = r.State
	if r.Clear {
		s.Entries = nil
	}
	if len(r.Entries) > 0 {
		keep := s.countBelow(r.Entries[0].GetIndex())
		if keep > 0 && s.Entries[keep-1].GetIndex()+1 != r.Entries[0].GetIndex() {
			keep = 0
		}
		s.Entries = append(s.Entries[:keep], r.Entries...)
	}
	if r.Compact > 0 {
		s.Entries = slices.Clone(s.Entries[s.countBelow(r.Compact+1):])
	}
}

func (s *Saved) countBelow(index uint64) int {
	if len(s.Entries) == 0 || index <= s.Entries[0].GetIndex() {
		return 0
	}
	return int(min(index-s.Entries[0].GetIndex(), uint64(len(s.Entries))))
}

// position is a place in a log. The later term wins, and then the higher index.
type position struct{ Term, Index uint64 }

func (p *position) Code(c *codec.Coder) {
	codec.Uint(c, &p.Term)
	codec.Uint(c, &p.Index)
}

func positionOf(entry *raftpb.Entry) position { return position{entry.GetTerm(), entry.GetIndex()} }

func (p position) before(q position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

func later(p, q position) position {
	if p.before(q) {
		return q
	}
	return p
}

// checkpoint describes a snapshot: what the Host adds to a Machine's own bytes.
type checkpoint struct {
	position
	AtMs    int64
	Members membership
	Causal  CausalTime
	Terms   termStarts
}

// Code must come last in its message.
func (p *checkpoint) Code(c *codec.Coder) {
	p.position.Code(c)
	codec.Int(c, &p.AtMs)
	p.Members.Code(c)
	if codec.Tail(c, p.Causal != 0 || len(p.Terms) > 0) {
		p.Causal.Code(c)
	}
	if codec.Tail(c, len(p.Terms) > 0) {
		codec.Slice(c, (*[]position)(&p.Terms))
	}
}

// state is a replica's durable state apart from its entries: Record.State.
type state struct {
	// ID is zero once the replica is given up. Snapshot.Members then holds the
	// last membership that it knew, which a doubting peer may need to hear.
	ID                 ID
	Term, Vote, Commit uint64
	// Floor is how far the log must reach before this replica's vote is safe. It
	// can sink, but not below Needed, which a peer knew to be committed.
	Floor, Needed position
	// SplitAt is the parent's entry that stands in for Snapshot, while the replica is an unsaved child. Otherwise it is zero.
	SplitAt uint64
	// Waived is the entry of the last suspension that it has waived.
	Waived   position
	Snapshot checkpoint
}

func (s *state) Code(c *codec.Coder) {
	if codec.VersionUpTo(c, "replica state", 1+uint8(min(s.SplitAt|s.Waived.Index, 1)), 2) == 2 {
		codec.Uint(c, &s.SplitAt)
		s.Waived.Code(c)
	}
	codec.Uint(c, &s.ID)
	codec.Uint(c, &s.Term)
	codec.Uint(c, &s.Vote)
	codec.Uint(c, &s.Commit)
	s.Floor.Code(c)
	s.Needed.Code(c)
	s.Snapshot.Code(c)
}

// check reports a saved log that Raft could not have written.
func (s *state) check(entries []*raftpb.Entry) error {
	last := s.Snapshot.position
	for _, entry := range entries {
		if entry.GetIndex() != last.Index+1 || entry.GetTerm() < last.Term {
			return fmt.Errorf("%w: entry %d follows entry %d", fsm.ErrDamaged, entry.GetIndex(), last.Index)
		}
		last = positionOf(entry)
	}
	if s.Commit > last.Index || s.Commit < s.Snapshot.Index {
		return fmt.Errorf("%w: entry %d is committed and the log ends at %d", fsm.ErrDamaged, s.Commit, last.Index)
	}
	return nil
}
