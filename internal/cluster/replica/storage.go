package replica

import (
	"io"
	"log"
	"slices"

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

// memoryLog is a replica's entries since about its last snapshot or release. The Log on
// disk is read only when the node starts.
type memoryLog struct {
	base    position // of the entry before the first
	entries []*raftpb.Entry
	bytes   int
}

func (l *memoryLog) last() position {
	if n := len(l.entries); n > 0 {
		return positionOf(l.entries[n-1])
	}
	return l.base
}

// after returns the entries past an index, which must lie in the log or be its base.
func (l *memoryLog) after(index uint64) []*raftpb.Entry { return l.entries[index-l.base.Index:] }

// term returns zero for an index that the log does not hold.
func (l *memoryLog) term(index uint64) uint64 {
	switch {
	case index < l.base.Index || index > l.last().Index:
		return 0
	case index == l.base.Index:
		return l.base.Term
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

// compact discards the entries up to and including index.
func (l *memoryLog) compact(index uint64) {
	*l = memoryLog{base: position{l.term(index), index}, entries: slices.Clone(l.after(index)), bytes: entriesBytes(l.after(index))}
}

// storage shows a replica to Raft as a raft.Storage.
type storage struct{ *replica }

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hard := &raftpb.HardState{Term: new(s.state.Term), Vote: new(s.state.Vote), Commit: new(s.state.Commit)}
	return hard, s.handed.Members.confState(), nil
}

func (s storage) FirstIndex() (uint64, error) { return s.log.base.Index + 1, nil }

func (s storage) LastIndex() (uint64, error) { return s.log.last().Index, nil }

func (s storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.base.Index:
		return 0, raft.ErrCompacted
	case index > s.log.last().Index:
		return 0, raft.ErrUnavailable
	}
	return s.log.term(index), nil
}

func (s storage) Entries(lo, hi, bytesMax uint64) ([]*raftpb.Entry, error) {
	if lo <= s.log.base.Index {
		return nil, raft.ErrCompacted
	}
	entries := s.log.after(lo - 1)[:hi-lo]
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
