package torrent

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// Part is a shard of a restore into a larger layout. It is made like the child of a split, but takes its torrents' recorded windows along.
type Part struct {
	shard *Shard
	from  fsm.Layout
}

// History describes the shard's recorded windows.
func (s *Shard) History() *window.History { return new(s.history) }

// Part uses a backup's shard up. lineage has the History of each shard that has held its torrents.
func (s *Shard) Part(group fsm.Group, layout fsm.Layout, lineage []*window.History) *Part {
	part := &Part{s, s.layout}
	s.keepQuota()
	s.layout, s.reservations = layout, nil
	s.outbox.Multiply(layout)
	if group == s.group {
		s.keepOwn()
	} else {
		part.shard = s.divide(group)
	}
	part.shard.history = window.Gather(lineage, part.shard.owns)
	return part
}

// KeepRow puts the part's share of a row of a source's archive into its own.
func (p *Part) KeepRow(source fsm.Group, key, value []byte, into fsm.Archive) error {
	keys, spilled := outbox.MultiplySpilled(key, p.from, p.shard.layout)
	if !spilled && !p.shard.history.KeepRow(key, value, p.shard.owns, into) {
		return fmt.Errorf("rows of kind %q cannot be divided", key[0])
	}
	for i := 0; i < len(keys) && source == p.shard.group; i++ {
		into.Put(keys[i], value)
	}
	return nil
}

// Snapshot comes after the last KeepRow.
func (p *Part) Snapshot() []byte { return p.shard.Snapshot(nil) }
