package backup

import (
	"cmp"
	"fmt"
	"io"
	"iter"

	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

const (
	// A new shard's history is committed every commitBytes, under one of its first rowEntriesMax entries. That allows 16 TiB.
	commitBytes   = 16 << 20
	rowEntriesMax = 1 << 20
)

// CheckLayout says why the backup cannot be restored into a cluster that is founded with a layout, if it cannot.
func (m *Manifest) CheckLayout(target fsm.Layout) error {
	switch unit := m.Layout.Modulus(); {
	case target == m.Layout.AfterSplits(0):
	case target.TorrentShards < unit || target.TorrentShards%unit != 0:
		return fmt.Errorf("the backup needs a multiple of %d torrent shards, not %d", unit, target.TorrentShards)
	case target.MemberShards < m.Layout.MemberShards || target.MemberShards%m.Layout.MemberShards != 0:
		return fmt.Errorf("the backup needs a multiple of %d member shards, not %d", m.Layout.MemberShards, target.MemberShards)
	}
	return nil
}

// DefaultLayout is the one that a restore founds unless it is given another. It has the shards that the backup's splits were making.
func (m *Manifest) DefaultLayout() fsm.Layout {
	return fsm.Layout{TorrentShards: m.Layout.Modulus(), MemberShards: m.Layout.MemberShards}
}

// inLayout gives use the backup's groups, which it divides if the new cluster has more.
func (m *Manifest) inLayout(target fsm.Layout, source cluster.Source, use func(cluster.Source) error) error {
	if target == m.Layout.AfterSplits(0) {
		return use(source)
	}
	store, release, err := openScratch()
	if err != nil {
		return err
	}
	defer release()
	divided := newEnlarged(source, m.Layout, target, store)
	defer divided.close()
	return use(divided)
}

// found writes a founder's data directory.
func (m *Manifest) found(config cluster.Config, source cluster.Source) error {
	return m.inLayout(config.Layout, source, func(source cluster.Source) error { return cluster.Restore(config, source) })
}

// rehearse makes every group of the default restore, and keeps nothing.
func (m *Manifest) rehearse(source cluster.Source) error {
	return m.inLayout(m.DefaultLayout(), source, func(source cluster.Source) error {
		for _, group := range groupsInOrder(m.DefaultLayout()) {
			pieces, err := source.State(group, nowhere{})
			if err != nil {
				return fmt.Errorf("a restore would fail: %v: %w", group, err)
			}
			pieces(func([]byte) bool { return true })
		}
		return nil
	})
}

// nowhere is an archive that keeps nothing.
type nowhere struct{}

func (nowhere) Put(_, _ []byte)                                  {}
func (nowhere) DeleteRange(_, _ []byte)                          {}
func (nowhere) Scan(_, _ []byte, _ func(_, _ []byte) bool) error { return nil }

// enlarged is a cluster.Source with a multiple of another's shards, so that each new shard is a part of one old one.
type enlarged struct {
	old      cluster.Source
	from, to fsm.Layout
	// scratch holds the old shards' history, so that it can be read in order.
	scratch *archive.Store
	// states has their snapshots, once the restore's own entry is made.
	states  map[fsm.Group]*disk.Spool
	windows map[fsm.Group]*window.History
	// directory is loaded only if a row needs it.
	directory *directory.Directory
}

func newEnlarged(old cluster.Source, from, to fsm.Layout, scratch *archive.Store) *enlarged {
	return &enlarged{old: old, from: from, to: to, scratch: scratch, states: map[fsm.Group]*disk.Spool{}, windows: map[fsm.Group]*window.History{}}
}

func (e *enlarged) close() {
	for _, state := range e.states {
		state.Reset()
	}
}

// origin returns the old group that a new one is part of.
func (e *enlarged) origin(group fsm.Group) fsm.Group {
	if group.Kind() == fsm.KindTorrent {
		return e.from.Holder(group.Index() % e.from.Modulus())
	}
	return fsm.NewGroup(group.Kind(), group.Index()%e.from.MemberShards)
}

func (e *enlarged) Stamps() map[fsm.Group]fsm.Stamp {
	old := e.old.Stamps()
	stamps := map[fsm.Group]fsm.Stamp{fsm.Directory: old[fsm.Directory]}
	for _, shard := range shardsInOrder(e.to) {
		last := old[e.origin(shard)]
		stamps[shard] = fsm.Stamp{AtMs: last.AtMs, Index: last.Index + rowEntriesMax}
	}
	return stamps
}

func (e *enlarged) MomentMs() int64 { return e.old.MomentMs() }

// History leaves a shard's to State.
func (e *enlarged) History(group fsm.Group, read func(io.Reader) error) error {
	if group == fsm.Directory {
		return e.old.History(group, read)
	}
	return nil
}

func (e *enlarged) State(group fsm.Group, history fsm.Archive) (iter.Seq[[]byte], error) {
	if group == fsm.Directory {
		return e.old.State(group, history)
	}
	origin, rows := e.origin(group), &rowCopier{scratch: e.scratch, into: history}
	m, err := e.load(origin)
	if err != nil {
		return nil, err
	}
	if members, is := m.(*ledger.Shard); is {
		members.Divide(group, e.to)
		err = rows.copy(origin, func(key, value []byte) error { return members.KeepRow(key, value, history) })
		return fsm.Whole(members.Snapshot(nil)), err
	}
	var lineage []*window.History
	for _, source := range e.from.Lineage(origin) {
		if e.windows[source] == nil {
			if _, err := e.load(source); err != nil {
				return nil, err
			}
		}
		lineage = append(lineage, e.windows[source])
	}
	part := m.(*torrent.Shard).Part(group, e.to, lineage, e.registeredAtMs)
	for _, source := range e.from.Lineage(origin) {
		if err := rows.copy(source, func(key, value []byte) error { return part.KeepRow(source, key, value, history) }); err != nil {
			return nil, err
		}
	}
	return fsm.Whole(part.Snapshot()), nil
}

// registeredAtMs is a torrent.Registrations.
func (e *enlarged) registeredAtMs(hash model.InfoHash) (int64, error) {
	if e.directory == nil {
		pieces, err := e.old.State(fsm.Directory, nowhere{})
		if err != nil {
			return 0, err
		}
		e.states[fsm.Directory] = newSpool()
		park(e.states[fsm.Directory], pieces)
		m, err := loadParked(e.from, fsm.Directory, e.states[fsm.Directory], nowhere{})
		if err != nil {
			return 0, err
		}
		e.directory = m.(*directory.Directory)
	}
	return e.directory.RegisteredAtMs(hash), nil
}

// load returns an old shard as a restore into its own layout would begin. Its history is then in scratch.
func (e *enlarged) load(shard fsm.Group) (fsm.StateMachine, error) {
	history, err := e.scratch.Group(shard)
	if err == nil && e.states[shard] == nil {
		err = e.fetch(shard, history)
	}
	if err != nil {
		return nil, err
	}
	m, err := loadParked(e.from, shard, e.states[shard], history)
	if torrents, is := m.(*torrent.Shard); is {
		e.windows[shard] = torrents.History()
	}
	return m, err
}

func (e *enlarged) fetch(shard fsm.Group, history *archive.Group) error {
	if err := e.old.History(shard, func(r io.Reader) error { return history.Import(r, history.Mark()) }); err != nil {
		return err
	}
	history.Enter(e.old.Stamps()[shard].Index)
	pieces, err := e.old.State(shard, history)
	if history.Commit(); err == nil {
		e.states[shard] = newSpool()
		park(e.states[shard], pieces)
	}
	return err
}

// rowCopier fills one new shard's archive.
type rowCopier struct {
	scratch *archive.Store
	into    fsm.Archive
}

func (c *rowCopier) copy(source fsm.Group, keep func(key, value []byte) error) error {
	history, err := c.scratch.Group(source)
	if err != nil {
		return err
	}
	uncommitted := commitBytes
	into, commits := c.into.(*archive.Group)
	unread := history.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		if uncommitted += len(key) + len(value); commits && uncommitted > commitBytes {
			uncommitted = 0
			into.Enter(into.Commit() + 1)
		}
		err = keep(key, value)
		return err == nil
	})
	return cmp.Or(unread, err)
}
