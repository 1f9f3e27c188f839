package replica

import (
	"cmp"
	"io"
	"log"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// raftLogger silences Raft, whose panics still carry their message. The Host
// logs the events that matter in its own words.
var raftLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// entryOverheadBytes is about what an entry takes in memory besides its data.
const entryOverheadBytes = 160

func entryBytes(entry *raftpb.Entry) int { return len(entry.GetData()) + entryOverheadBytes }

func entriesBytes(entries []*raftpb.Entry) (bytes int) {
	for _, entry := range entries {
		bytes += entryBytes(entry)
	}
	return bytes
}

// memoryLog is what a replica knows of its log without the disk: the entries that
// are in memory, and the terms and sizes of the released ones before them.
type memoryLog struct {
	// stored is the entry after which the Log has them all. It may lie before or after base.
	stored position
	// released has the entries after stored and up to base, in order.
	released []stretch
	base     position // of the entry before the first
	entries  []*raftpb.Entry
	bytes    int // of the entries
	// keptSince is when stored last was the snapshot's entry.
	keptSince time.Duration
}

// stretch is a run of released entries of one term.
type stretch struct {
	last  position
	bytes int
}

func logAfter(snapshot position) memoryLog { return memoryLog{stored: snapshot, base: snapshot} }

// start returns the entry after which all can be had, from memory or from the Log.
func (l *memoryLog) start() position {
	if l.stored.Index < l.base.Index {
		return l.stored
	}
	return l.base
}

// releasedFrom returns the stretches that have an entry or later ones.
func (l *memoryLog) releasedFrom(index uint64) []stretch {
	i, _ := slices.BinarySearchFunc(l.released, index, func(s stretch, index uint64) int { return cmp.Compare(s.last.Index, index) })
	return l.released[i:]
}

func (l *memoryLog) last() position {
	if n := len(l.entries); n > 0 {
		return positionOf(l.entries[n-1])
	}
	return l.base
}

// after returns the entries past an index, which must be in memory or be the base.
func (l *memoryLog) after(index uint64) []*raftpb.Entry { return l.entries[index-l.base.Index:] }

// term returns zero for an index that the log does not hold.
func (l *memoryLog) term(index uint64) uint64 {
	switch {
	case index < l.start().Index || index > l.last().Index:
		return 0
	case index == l.start().Index:
		return l.start().Term
	case index <= l.base.Index:
		return l.releasedFrom(index)[0].last.Term
	}
	return l.after(index - 1)[0].GetTerm()
}

func (l *memoryLog) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if keep := int(entries[0].GetIndex() - 1 - l.base.Index); keep < len(l.entries) {
		// Messages and the Executor may still hold the slots that are cut off.
		l.bytes -= entriesBytes(l.entries[keep:])
		l.entries = slices.Clip(l.entries[:keep])
	}
	l.entries, l.bytes = append(l.entries, entries...), l.bytes+entriesBytes(entries)
}

// release takes the entries up to and including index out of memory. Their sizes are kept to within about stretchBytes.
func (l *memoryLog) release(index uint64, stretchBytes int) {
	for _, entry := range l.entries[:index-l.base.Index] {
		if l.bytes -= entryBytes(entry); entry.GetIndex() <= l.stored.Index {
			continue
		}
		if n := len(l.released); n == 0 || l.released[n-1].last.Term != entry.GetTerm() || l.released[n-1].bytes >= stretchBytes {
			l.released = append(l.released, stretch{})
		}
		last := &l.released[len(l.released)-1]
		last.last, last.bytes = positionOf(entry), last.bytes+entryBytes(entry)
	}
	if index > l.base.Index {
		l.base, l.entries = positionOf(l.after(index - 1)[0]), slices.Clone(l.after(index))
	}
}

// unstore notes that the Log no longer has the entries up to and including index.
func (l *memoryLog) unstore(index uint64) {
	if index > l.stored.Index {
		l.stored, l.released = position{l.term(index), index}, l.releasedFrom(index+1)
	}
}

// storage shows a replica to Raft as a raft.Storage.
type storage struct{ *replica }

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hard := &raftpb.HardState{Term: new(s.state.Term), Vote: new(s.state.Vote), Commit: new(s.state.Commit)}
	return hard, s.handed.Members.confState(), nil
}

func (s storage) FirstIndex() (uint64, error) { return s.log.start().Index + 1, nil }

func (s storage) LastIndex() (uint64, error) { return s.log.last().Index, nil }

func (s storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.start().Index:
		return 0, raft.ErrCompacted
	case index > s.log.last().Index:
		return 0, raft.ErrUnavailable
	}
	return s.log.term(index), nil
}

// Entries returns none while released ones have yet to be read back. Raft then
// sends its follower an empty append, and asks again at the next answer.
func (s storage) Entries(lo, hi, bytesMax uint64) ([]*raftpb.Entry, error) {
	var entries []*raftpb.Entry
	switch {
	case lo <= s.log.start().Index:
		return nil, raft.ErrCompacted
	case lo <= s.log.base.Index:
		entries = s.readBackFrom(lo)
	default:
		entries = s.log.after(lo - 1)
	}
	entries = entries[:min(hi-lo, uint64(len(entries)))]
	var bytes uint64
	for i, entry := range entries {
		bytes += uint64(entryBytes(entry))
		if bytes > bytesMax && i > 0 {
			return entries[:i:i], nil
		}
	}
	return slices.Clip(entries), nil
}

func (s storage) Snapshot() (*raftpb.Snapshot, error) { return s.offerSnapshot() }
