package wal

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Segments are reused oldest first, once no group needs them. A quiet group
// would hold the oldest for ever, so when the log is much longer than what is
// live in it, that group's entries are copied to its end. The copy goes a piece
// per frame, beside the original, and counts only once it is whole: a quiet
// group can have tens of megabytes, and one sync of those would stall the rest.
// It is made from memory, so a group whose entries the Host has released stays until its next snapshot.
const (
	spanPerLiveByte = 3
	slackSegments   = 2
	piecesInSegment = 64
	// entryOverheadBytes stands for an entry's share of record and frame headers.
	entryOverheadBytes = 64
)

// role says what a record in the log is for.
type role uint8

const (
	roleChange    role = iota // the Host's own record
	roleCopy                  // a piece of a copy; the first has Clear set
	roleCopyFinal             // the last piece, which makes the copy the original
)

// span says that a group's entries from first on begin in a segment.
type span struct{ first, segment uint64 }

// contents is a group's live records, and where they lie.
type contents struct {
	replica.Saved
	spans        []span
	stateSegment uint64
	bytes        int // of the Entries
	// The entries after compacted and up to released are live too, but only on the disk. Both are zero if there are none.
	compacted, released uint64
}

type group struct {
	id fsm.Group
	contents
	copy *contents // unfinished, or nil
}

func (g *group) apply(it item, segment uint64) {
	r := it.record
	if it.role == roleChange {
		g.fold(r, segment)
		return
	}
	// When the log is read, a copy's first piece may be in a reused segment. The
	// entries that it held have then been discarded or copied again.
	if r.Clear || g.copy == nil {
		g.copy = new(contents)
	}
	g.copy.fold(r, segment)
	g.State = r.State
	if it.role == roleCopyFinal {
		g.contents, g.copy = *g.copy, nil
	}
}

// copyIsSound reports whether a copy is under way and still begins the original.
func (g *group) copyIsSound() bool {
	if g.copy == nil || len(g.copy.Entries) > len(g.Entries) {
		return false
	}
	last := len(g.copy.Entries) - 1
	return g.copy.Entries[0] == g.Entries[0] && g.copy.Entries[last] == g.Entries[last]
}

func (c *contents) fold(r *replica.Record, segment uint64) {
	had := len(c.Entries)
	c.Apply(r)
	c.foldRelease(r)
	c.stateSegment = segment
	if len(c.Entries) == had+len(r.Entries) {
		c.bytes += entryBytes(r.Entries)
	} else {
		c.bytes = entryBytes(c.Entries)
	}
	first := c.compacted + 1
	switch {
	case c.released > 0:
	case len(c.Entries) == 0:
		c.spans = nil
		return
	default:
		first = c.Entries[0].GetIndex()
	}
	if len(r.Entries) > 0 {
		first := r.Entries[0].GetIndex()
		for len(c.spans) > 0 && c.spans[len(c.spans)-1].first >= first {
			c.spans = c.spans[:len(c.spans)-1]
		}
		if len(c.spans) == 0 || c.spans[len(c.spans)-1].segment != segment {
			c.spans = append(c.spans, span{first, segment})
		}
	}
	for len(c.spans) > 1 && c.spans[1].first <= first {
		c.spans = c.spans[1:]
	}
}

func (c *contents) foldRelease(r *replica.Record) {
	if c.compacted = max(c.compacted, r.Compact); r.Clear || c.compacted >= c.released {
		c.compacted, c.released = 0, 0
	}
	if len(c.Entries) == 0 || r.Release < c.Entries[0].GetIndex() {
		return
	}
	if c.released == 0 {
		c.compacted = c.Entries[0].GetIndex() - 1
	}
	c.released = r.Release
	c.Apply(&replica.Record{State: c.State, Compact: r.Release})
}

func entryBytes(entries []*raftpb.Entry) (bytes int) {
	for _, entry := range entries {
		bytes += entryOverheadBytes + len(entry.GetData())
	}
	return bytes
}

// oldestNeeded returns the oldest segment with anything live, and whose that is.
func (l *Log) oldestNeeded() (holder *group, oldest uint64) {
	oldest = l.current()
	for _, g := range l.groups {
		segment := g.stateSegment
		if len(g.spans) > 0 {
			segment = g.spans[0].segment
		}
		if segment < oldest {
			holder, oldest = g, segment
		}
	}
	return holder, oldest
}

// nextCopy returns the piece to add to a frame of the given size, if one is due.
// The piece is larger than the frame, so a copy overtakes its group's appends.
func (l *Log) nextCopy(frameBytes int) (item, bool) {
	if l.copying != nil && !l.copying.copyIsSound() {
		l.copying.copy, l.copying = nil, nil
	}
	if l.copying == nil {
		l.copying = l.dueForCopy()
		if l.copying == nil {
			return item{}, false
		}
	}
	g := l.copying
	rest := g.Entries
	if g.copy != nil {
		rest = rest[len(g.copy.Entries):]
	}
	count := 0
	for capacity := frameBytes + l.segmentBytes/piecesInSegment; count < len(rest) && capacity > 0; count++ {
		capacity -= entryBytes(rest[count:][:1])
	}
	it := item{roleCopy, &replica.Record{Group: g.id, State: g.State, Clear: g.copy == nil, Entries: rest[:count]}}
	if count == len(rest) {
		it.role = roleCopyFinal
	}
	return it, true
}

func (l *Log) dueForCopy() *group {
	live := 0
	for _, g := range l.groups {
		live += g.bytes
	}
	if (len(l.names)-l.spares()-slackSegments)*l.segmentBytes <= spanPerLiveByte*live {
		return nil
	}
	if holder, _ := l.oldestNeeded(); holder != nil && holder.released == 0 {
		return holder
	}
	return nil
}
