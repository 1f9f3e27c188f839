package faultsim

import (
	"bytes"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/machine"
)

var errStreamBroke = errors.New("the stream broke")

type snapshotName struct {
	group machine.Group
	index uint64
}

type snapshotFile struct {
	data    []byte
	damaged bool
}

// snapshots implements replica.Snapshots.
type snapshots struct{ *process }

func (s snapshots) Save(group machine.Group, index uint64, pieces iter.Seq[[]byte], done func(int)) {
	s.later(s.world.between(time.Millisecond, 50*time.Millisecond)+s.syncDelay, func() {
		data := codec.Join(nil, pieces)
		s.disk.save(snapshotName{group, index}, data)
		s.post(func() { done(len(data)) })
	})
}

func (d *disk) save(name snapshotName, data []byte) {
	h := d.history(name.group)
	h.syncedChanges = len(h.changes)
	d.snapshots[name] = snapshotFile{data: data}
}

func (s snapshots) Load(group machine.Group, index uint64, restore func([]byte) error) error {
	file, found := s.disk.snapshots[snapshotName{group, index}]
	if !found {
		s.world.fail(durability, "node %d needs snapshot %d of %v, which it has deleted", s.id, index, group)
	}
	if !found || file.damaged {
		return machine.ErrDamaged
	}
	s.world.must(restore(file.data))
	return nil
}

func (snapshots) HasHistory(machine.Group) bool { return true }

func (s snapshots) Prune(group machine.Group, index uint64) {
	maps.DeleteFunc(s.disk.snapshots, func(name snapshotName, _ snapshotFile) bool { return name.group == group && name.index < index })
}

func (s snapshots) Drop(group machine.Group) {
	maps.DeleteFunc(s.disk.snapshots, func(name snapshotName, _ snapshotFile) bool { return name.group == group })
	delete(s.disk.archives, group)
}

func (s snapshots) Send(to roster.NodeID, group machine.Group, index uint64, note []byte, done func(error)) {
	w, name := s.world, snapshotName{group, index}
	file, found := s.disk.snapshots[name]
	changes := slices.Clone(s.disk.history(group).changes)
	finish := func(err error) { s.post(func() { done(err) }) }
	w.after(w.between(time.Millisecond, 700*time.Millisecond), func() {
		switch receiver := w.nodes[to-1].process; {
		case file.damaged:
			finish(machine.ErrDamaged)
		case !found || receiver == nil || w.network.cut[link{s.id, to}] || w.chance(w.network.lossPercent):
			finish(errStreamBroke)
		default:
			for _, c := range changes {
				receiver.disk.history(group).apply(c)
			}
			receiver.disk.save(name, file.data)
			// The replica that it was meant for may be gone, and the sender is not told.
			receiver.post(func() { _ = receiver.host.ReceiveSnapshot(s.id, note) })
			finish(nil)
		}
	})
}

// history is an archive that can forget its latest changes.
type history struct {
	machine.MemoryArchive
	changes       []change
	syncedChanges int
	held          map[string]bool
}

// change puts a value, or deletes up to end if that is set.
type change struct{ key, value, end []byte }

func (d *disk) history(group machine.Group) *history {
	if d.archives[group] == nil {
		d.archives[group] = &history{held: map[string]bool{}}
	}
	return d.archives[group]
}

func (h *history) apply(c change) {
	switch {
	case c.end != nil:
		h.DeleteRange(c.key, c.end)
	case h.held[string(c.key)]:
		return
	default:
		h.held[string(c.key)] = true
		h.Put(c.key, c.value)
	}
	h.changes = append(h.changes, c)
}

func (h *history) synced() *history {
	copied := &history{syncedChanges: h.syncedChanges, held: map[string]bool{}}
	for _, c := range h.changes[:h.syncedChanges] {
		copied.apply(c)
	}
	return copied
}

// archive implements machine.Archive.
type archive struct {
	process *process
	group   machine.Group
}

func (a archive) Put(key, value []byte) {
	a.process.world.checks.replay.noteArchived(a.group, key, value)
	a.process.disk.history(a.group).apply(change{key: bytes.Clone(key), value: bytes.Clone(value)})
}

func (a archive) DeleteRange(from, to []byte) {
	a.process.disk.history(a.group).apply(change{key: bytes.Clone(from), end: bytes.Clone(to)})
}

func (a archive) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return a.process.disk.history(a.group).Scan(from, to, visit)
}
