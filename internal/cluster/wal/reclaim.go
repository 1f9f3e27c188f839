package wal

import (
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
)

// Segments are reused oldest first, once no group needs them. A quiet group
// would hold the oldest for ever, so when the log is much longer than what is
// live in it, that group's entries are copied to its end. The copy goes a piece
// per frame, beside the original, and counts only once it is whole: a quiet
// group can have tens of megabytes, and one sync of those would stall the rest.
const (
	spanPerLiveByte = 3
	slackSegments   = 2
	piecesInSegment = 64
)

// oldestNeeded returns the oldest segment with anything live, and whose that is.
func (l *Log) oldestNeeded() (holder *group, oldest uint64) {
	oldest = l.current()
	for _, g := range l.groups {
		if segment := g.oldestSegment(); segment < oldest {
			holder, oldest = g, segment
		}
	}
	return holder, oldest
}

// nextCopy returns the piece that goes before these records in their frame, if one is due.
// The piece is larger than they are, so a copy overtakes its group's appends.
func (l *Log) nextCopy(records []replica.Record) (_ item, due bool) {
	if l.copying == nil || l.copying.copy == nil {
		l.copying = l.dueForCopy()
	}
	if l.copying == nil || l.damage != nil {
		return item{}, false
	}
	capacity := l.segmentBytes / piecesInSegment
	for i := range records {
		for _, entry := range records[i].Entries {
			capacity += entryBytes(entry)
		}
	}
	// No write fails for its copy. Damage is left to Rewrite, and anything else to the next frame.
	it, err := l.nextPiece(l.copying, max(capacity, 1))
	return it, err == nil
}

// nextPiece reads what continues a group's copy, or begins one.
func (l *Log) nextPiece(g *group, bytesMax int) (item, error) {
	from := g.uncopied()
	entries, err := l.Read(g.id, from, bytesMax)
	it := item{roleCopy, &replica.Record{Group: g.id, State: g.held.State, Clear: g.copy == nil, Entries: entries, Release: g.released()}}
	if from+uint64(len(entries)) == g.end {
		it.role = roleCopyFinal
	}
	return it, err
}

// uncopied returns the first entry that the copy lacks.
func (g *group) uncopied() uint64 {
	if g.copy == nil {
		return g.first
	}
	return g.copy.end
}

// dropSpoiltCopy follows each change. It gives up a copy that no longer begins the original.
func (g *group) dropSpoiltCopy(change *replica.Record) {
	if g.copy != nil && (g.copy.first != g.first || len(change.Entries) > 0 && change.Entries[0].GetIndex() < g.copy.end) {
		g.copy = nil
	}
}

func (l *Log) dueForCopy() *group {
	live := 0
	for _, g := range l.groups {
		live += g.bytes
	}
	if (len(l.names)-l.spares()-slackSegments)*l.segmentBytes <= spanPerLiveByte*live {
		return nil
	}
	holder, _ := l.oldestNeeded()
	return holder
}
