package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/datadir"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// ErrLostHistory marks a failure of Salvage that allowGaps passes over.
var ErrLostHistory = datadir.ErrLostHistory

// Salvage writes a backup from the data directories of stopped nodes, and changes nothing
// in them. Each group is its best copy's snapshot and whole log. Entries that are not known
// to be committed are applied too, since they may have been acknowledged.
// With allowGaps it takes history that is missing or damaged from another directory, or else leaves it out and says so.
func Salvage(ctx context.Context, config cluster.Config, founding model.Policy, dataDirs []string, allowGaps bool, w io.Writer) error {
	recent, release, err := openScratch()
	if err != nil {
		return err
	}
	defer release()
	s := salvage{layout: config.Layout, copies: map[fsm.Group]*groupCopy{}}
	defer s.close()
	level := model.Level1
	factory := pipeline.StateMachines(config.Layout, founding)
	for _, config.DataDir = range dataDirs {
		survivor, release, err := openSurvivor(ctx, config.DirOptions(), allowGaps)
		if err != nil {
			return err
		}
		defer release()
		if err := s.consider(survivor, factory); err != nil {
			return fmt.Errorf("%s: %w", config.DataDir, err)
		}
		level = max(level, survivor.Level())
	}
	gaps := s.gapsInLogs()
	if len(gaps) > 0 && !allowGaps {
		return fmt.Errorf("%w: %s", ErrLostHistory, gaps[0])
	}
	if err := s.findSplits(factory); err != nil {
		return err
	}
	var scratch *archive.Store
	if allowGaps {
		var release func()
		if scratch, release, err = openScratch(); err != nil {
			return err
		}
		defer release()
	}
	for _, group := range groupsInOrder(s.layout) {
		c := s.copies[group]
		if c == nil {
			return fmt.Errorf("there is no replica of %v in %v; add the data directory of a node that held it", group, dataDirs)
		}
		if err = c.load(factory, recent); err == nil {
			err = c.mendHistory(s.survivors, factory, scratch)
		}
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return fmt.Errorf("%v: %w", group, err)
		}
		if group.Kind() == fsm.KindTorrent {
			c.park(factory)
		}
	}
	out := newWriter(w, config.Identity.Cluster(), s.layout, time.UnixMilli(s.lastMs()))
	out.manifest.setLevel(level)
	if out.manifest.MayLack, err = s.replay(); err != nil {
		return err
	}
	if err := s.checkSplits(); err != nil {
		return err
	}
	out.manifest.MayLack = slices.Concat(out.manifest.MayLack, gaps, s.lostHistory())
	return s.write(out)
}

func openSurvivor(ctx context.Context, options datadir.Options, allowGaps bool) (survivor *datadir.Survivor, release func(), err error) {
	if !allowGaps {
		survivor, err = datadir.OpenSurvivor(options)
		return survivor, func() { _ = survivor.Close() }, err
	}
	scratch, err := os.MkdirTemp(scratchDir(), "lanternhold-salvage-")
	if err != nil {
		return nil, nil, err
	}
	if survivor, err = datadir.OpenSurvivorWithGaps(ctx, options, scratch); err != nil {
		return nil, nil, errors.Join(err, os.RemoveAll(scratch))
	}
	return survivor, func() { _, _ = survivor.Close(), os.RemoveAll(scratch) }, nil
}

func (s *salvage) close() {
	for _, c := range s.copies {
		if c.parked != nil {
			c.parked.Reset()
		}
	}
}

func (s *salvage) lostHistory() (sentences []string) {
	for _, group := range groupsInOrder(s.layout) {
		c := s.copies[group]
		if !c.lacksHistory() {
			continue
		}
		sentence := fmt.Sprintf("The copy of %v lacks some of its history (%v).", group, c.lacks)
		if group.Kind() == fsm.KindMember {
			sentence += " If a torrent shard's copy is said to end before it, upload in a window that was open then may be held, and a pardon pays it."
		}
		sentences = append(sentences, sentence)
	}
	return sentences
}

func (s *salvage) write(out *writer) error {
	for _, group := range groupsInOrder(s.layout) {
		if err := s.copies[group].write(out); err != nil {
			return fmt.Errorf("%v: %w", group, err)
		}
	}
	return out.finish()
}

type salvage struct {
	layout    fsm.Layout
	copies    map[fsm.Group]*groupCopy
	survivors []*datadir.Survivor
	// broken has the copies whose logs do not continue their snapshots.
	broken []*groupCopy
}

// consider takes each of a store's replicas that is the best so far.
func (s *salvage) consider(survivor *datadir.Survivor, factory fsm.Factory) error {
	s.survivors = append(s.survivors, survivor)
	var endMs int64
	for group := range survivor.Boot.Saved {
		log, err := survivor.Kept(group)
		if err != nil {
			return fmt.Errorf("%v: %w", group, err)
		}
		if log == nil {
			continue
		}
		log.Entries = nil // they are read again when their turn comes
		if endMs = max(endMs, log.Last.AtMs); log.Gap != nil {
			s.broken = append(s.broken, &groupCopy{group: group, log: log})
		}
		if best := s.copies[group]; best == nil || best.log.Before(log) {
			s.copies[group] = &groupCopy{group: group, survivor: survivor, log: log, logOn: survivor}
		}
	}
	for _, c := range s.copies {
		if c.survivor != survivor {
			continue
		}
		if c.diskEndMs = endMs; c.log.Unsaved {
			if err := s.remake(c, factory); err != nil {
				return fmt.Errorf("%v: %w", c.group, err)
			}
		}
	}
	return nil
}

// groupCopy is one group as a surviving disk has it. Its history is the disk's up to the
// snapshot, and after that what applying the log writes to a scratch archive.
type groupCopy struct {
	group     fsm.Group
	survivor  *datadir.Survivor
	diskEndMs int64  // when the survivor's newest log ends
	unsaved   []byte // the first snapshot of a child that no survivor has
	log       *replica.Kept
	// logOn, unless nil, has the entries that log is then without.
	logOn *datadir.Survivor
	// A copy that is parked has a stateMachine only within use, and empty makes a new one. policy and lastSplit are the parked state's.
	stateMachine fsm.StateMachine
	parked       *disk.Spool
	empty        func() fsm.StateMachine
	policy       model.Policy
	lastSplit    int

	stored, recent *archive.Group
	// lacks says why stored is not whole, if it is not.
	lacks error
}

func (c *groupCopy) load(factory fsm.Factory, recent *archive.Store) (err error) {
	if c.recent, err = recent.Group(c.group); err != nil {
		return err
	}
	c.stateMachine, c.stored = factory(c.group, c.recent), c.recent // an unsaved child has no earlier history
	return c.restore(c.stateMachine)
}

// restore loads the snapshot that the log follows, and opens the history up to that.
func (c *groupCopy) restore(m fsm.StateMachine) (err error) {
	snapshot := c.unsaved
	if c.survivor != nil {
		snapshot, c.stored, err = c.survivor.Load(c.group, c.log.Snapshot.Index)
		c.lacks = c.survivor.Lacks(c.group)
	}
	if err != nil || len(snapshot) == 0 {
		return err
	}
	return m.Restore(snapshot)
}

// park moves the state to the disk.
func (c *groupCopy) park(factory fsm.Factory) {
	c.parked, c.unsaved, c.empty = newSpool(), nil, func() fsm.StateMachine { return factory(c.group, c.recent) }
	c.putAway()
}

func (c *groupCopy) putAway() {
	c.policy, c.lastSplit = c.stateMachine.(policyHolder).Policy(), fsm.LastSplit(c.stateMachine)
	if c.parked != nil {
		park(c.parked, fsm.LazySnapshot(c.stateMachine))
		c.stateMachine = nil
	}
}

// use has a torrent shard in memory for some work.
func (c *groupCopy) use(work func(*torrent.Shard) error) error {
	if c.parked != nil {
		c.stateMachine = c.empty()
		if err := unpark(c.stateMachine, c.parked); err != nil {
			return fmt.Errorf("%v: %w", c.group, err)
		}
	}
	defer c.putAway()
	return work(c.stateMachine.(*torrent.Shard))
}

func (c *groupCopy) entries() ([]replica.KeptEntry, error) {
	if c.logOn == nil {
		return c.log.Entries, nil
	}
	log, err := c.logOn.Kept(c.group)
	if err != nil {
		return nil, fmt.Errorf("%v: %w", c.group, err)
	}
	return log.Entries, nil
}

// apply runs the commands of the log that admit accepts.
func (c *groupCopy) apply(admit func(at fsm.Stamp, command []byte) bool) error {
	entries, err := c.entries()
	if err != nil {
		return err
	}
	for _, entry := range entries {
		c.recent.Enter(entry.Index)
		for _, command := range entry.Commands {
			if admit(entry.Stamp, command) && fsm.Unsupported(c.stateMachine.Apply(entry.Stamp, command, false)) {
				return fmt.Errorf("%v: entry %d has a command of a later build", c.group, entry.Index)
			}
		}
		c.recent.Commit()
	}
	return nil
}

func (c *groupCopy) write(out *writer) error {
	out.notePosition(c.group, c.log.Last)
	state := c.parked
	if state == nil {
		state = newSpool()
		defer state.Reset()
		park(state, fsm.LazySnapshot(c.stateMachine))
	}
	if err := out.writeEntry(snapshotName(c.group), func(entry io.Writer) error {
		return cluster.PackState(entry, c.log.Last, state.Reader(), state.Len())
	}); err != nil {
		return err
	}
	return out.writeEntry(historyName(c.group), func(entry io.Writer) error { return disk.Pack(entry, c.export) })
}

func (c *groupCopy) export(w io.Writer) error {
	if err := c.stored.ExportPart(w, archive.Span{Through: c.log.Snapshot.Index}); errors.Is(err, fsm.ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrLostHistory, err)
	} else if err != nil {
		return err
	}
	return c.recent.Export(w, archive.Since(0))
}
