package replica

import (
	"errors"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Kept is a replica's log, for a reader that runs no Host.
type Kept struct {
	// Snapshot is the stamp of the snapshot that the entries follow, and Last that of the last entry.
	Snapshot, Last fsm.Stamp
	// Committed is the last entry known to be committed. Later ones may or may not have been.
	Committed uint64
	Entries   []KeptEntry
	// Unsaved says that the snapshot may be missing. It is what the split in the parent's log on the same disk makes.
	Unsaved bool

	// Gap says why the entries do not continue the snapshot, if they do not. They are then left out.
	Gap error

	start, end position
	// reached is where the log ended before its entries were left out, and reachedCommit what it had committed.
	reached       position
	reachedCommit uint64
}

// KeptEntry is the commands of one entry.
type KeptEntry struct {
	fsm.Stamp
	Commands [][]byte

	term uint64
}

// Kept opens what the Log has of a group. It returns nil if there is no replica.
func (s *Saved) Kept() (*Kept, error) {
	var found state
	if err := codec.Decode(s.State, &found); err != nil || found.ID == 0 {
		return nil, err
	}
	entries := s.Entries[s.countBelow(found.Snapshot.Index+1):]
	if slices.ContainsFunc(entries, unreadable) {
		return nil, errors.New("the log holds entries in a format that this build does not know")
	}
	first := fsm.Stamp{AtMs: found.Snapshot.AtMs, Index: found.Snapshot.Index}
	k := &Kept{Snapshot: first, Last: first, Committed: found.Commit, start: found.Snapshot.position, end: found.Snapshot.position}
	k.Unsaved = found.SplitAt != 0
	if k.Gap = found.check(entries); k.Gap != nil {
		if k.Committed, k.reachedCommit = first.Index, found.Commit; len(entries) > 0 {
			k.reached = positionOf(entries[len(entries)-1])
		}
		return k, nil
	}
	for _, entry := range entries {
		contents := openEntry(entry)
		k.Last, k.end = fsm.Stamp{AtMs: max(k.Last.AtMs, contents.atMs), Index: entry.GetIndex()}, positionOf(entry)
		k.Entries = append(k.Entries, KeptEntry{k.Last, slices.Collect(contents.commands.items()), entry.GetTerm()})
	}
	return k, nil
}

// MakesUpFor reports whether the log has all that another with a Gap may have acknowledged.
func (k *Kept) MakesUpFor(other *Kept) bool {
	return !k.end.before(other.reached) && k.end.Index >= other.reachedCommit
}

// Before reports whether Raft would prefer the other log to this one.
func (k *Kept) Before(other *Kept) bool { return k.end.before(other.end) }

// CommittedBeside returns the last entry that is known to be committed, by this log or by the snapshot of another replica's.
// The leader of that snapshot's term had all of it, and so has written only its entries up to there.
func (k *Kept) CommittedBeside(other *Kept) uint64 {
	committed := max(k.Committed, k.start.Index)
	for _, entry := range k.Entries {
		if entry.term == other.start.Term && entry.Index <= other.start.Index {
			committed = max(committed, entry.Index)
		}
	}
	return committed
}
