package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// Part is a shard of a restore into a larger layout. It is made like the child of a split, but takes its torrents' recorded windows along.
type Part struct {
	shard *Shard
	from  fsm.Layout
	// origin is the old shard that held its torrents last.
	origin     fsm.Group
	registered Registrations
}

// Registrations returns directory.Directory.RegisteredAtMs.
type Registrations func(model.InfoHash) (atMs int64, _ error)

// History describes the shard's recorded windows.
func (s *Shard) History() *window.History { return new(s.sealer.History) }

// Part uses a backup's shard up. lineage has the History of each shard that has held its torrents.
func (s *Shard) Part(group fsm.Group, layout fsm.Layout, lineage []*window.History, registered Registrations) *Part {
	part := &Part{s, s.frame.Layout, s.frame.Group, registered}
	s.registry.KeepQuota()
	s.frame.Layout, s.reservations = layout, nil
	s.outbox.Multiply(layout)
	if group == s.frame.Group {
		s.keepOwn()
	} else {
		part.shard = s.divide(group)
	}
	part.shard.sealer.History = window.Gather(lineage, part.shard.frame.Owns)
	return part
}

// KeepRow puts the part's share of a row of a source's archive into its own.
func (p *Part) KeepRow(source fsm.Group, key, value []byte, into fsm.Archive) error {
	return rowKinds.Divide(p, fsm.Row{Source: source, Key: key, Value: value}, into)
}

func (p *Part) keepWindow(row fsm.Row, into fsm.Archive) error {
	p.shard.sealer.History.KeepRow(row.Key, row.Value, p.shard.frame.Owns, into)
	return nil
}

func (p *Part) keepSpilled(row fsm.Row, into fsm.Archive) error {
	if row.Source == p.shard.frame.Group {
		for _, key := range outbox.MultiplySpilled(row.Key, p.from, p.shard.frame.Layout) {
			into.Put(key, row.Value)
		}
	}
	return nil
}

func (p *Part) keepSeeding(row fsm.Row, into fsm.Archive) error {
	hash, expiredAtMs := parseSeededKey(row.Key)
	if !p.shard.frame.Owns(hash) {
		return nil
	}
	if row.Source != p.origin {
		if atMs, err := p.registered(hash); err != nil || expiredAtMs <= atMs {
			return err
		}
	}
	into.Put(row.Key, row.Value)
	return nil
}

// Snapshot comes after the last KeepRow.
func (p *Part) Snapshot() []byte { return p.shard.Snapshot(nil) }
