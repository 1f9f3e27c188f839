package wal

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Saved reads all that the log has of one group, as Open returns it without Options.Released.
func (l *Log) Saved(id fsm.Group) (*replica.Saved, error) {
	g := l.group(id)
	saved := &replica.Saved{State: g.held.State}
	for next := g.first; next < g.end; next = g.first + uint64(len(saved.Entries)) {
		entries, err := l.Read(id, next, math.MaxInt)
		if err != nil {
			return nil, err
		}
		saved.Entries = append(saved.Entries, entries...)
	}
	return saved, nil
}

// releaseAll leaves the entries to their files.
func (c *contents) releaseAll() {
	if c != nil && c.end > 0 {
		c.held.Apply(&replica.Record{State: c.held.State, Compact: c.end - 1})
	}
}
