// Package cut replays the groups' logs to one moment.
//
// Each group stops before its first entry that has a later replica.CausalTime. An effect is always later than its cause, so the
// cut is consistent whatever the clocks said, and no command needs a rule here. Every group has a state that it really had.
// Last, each outbox gets back the batches that it has dropped and that its ledger lacks.
//
// A group that had no leader at the end of the backup may lack entries from before the moment. The others are not cut back
// to it, since that could lose hours of them. Only a ledger that took a batch from those entries stops there, so that no byte counts twice.
//
// The logs are first sorted by group, on disk. Then a few groups at a time are loaded and replayed: the torrent
// shards, the member shards and the directory. So the memory does not grow with the number of shards, or with the logs.
package cut

import (
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// Archive is told which entry a machine's writes belong to.
type Archive interface {
	Enter(index uint64)
	Commit() (mark uint64)
}

// States keeps the groups' states while they are not being replayed. Calls for different groups may overlap.
type States interface {
	// Load returns a group as it was last parked, or else as it begins.
	Load(group fsm.Group) (fsm.StateMachine, Archive, error)
	// Park takes it back. The directory is parked once, after all shards.
	Park(group fsm.Group, m fsm.StateMachine) error
	// Begin takes the first state of a shard that a split has made.
	Begin(child fsm.Group, snapshot []byte) error
	// Spool returns an empty one.
	Spool() *disk.Spool
}

// Copy is one group on its way from a snapshot to the cut.
type Copy struct {
	Group fsm.Group
	// Last is the stamp of the last entry that its state has.
	Last fsm.Stamp
	// WholeBefore is the time before which it is known to lack no entry.
	WholeBefore replica.CausalTime
	// Owed has, after Finish, what a torrent shard's outbox must be given for each member shard, by Requeue.
	Owed [][]outbox.Batch

	log log
	// sealed is nil until a torrent shard has been loaded.
	sealed *Sealed
	// cursors are a member shard's, by the index of the source.
	cursors []uint64
}

// Replay takes the logs round by round, and applies the entries before a limit.
type Replay struct {
	states States
	limit  replica.CausalTime
	spools []*disk.Spool

	// mu guards the rest while torrent shards are replayed.
	mu      sync.Mutex
	layout  fsm.Layout
	copies  []*Copy
	byGroup map[fsm.Group]*Copy
}

// New begins at the snapshots of every group but the roster. The limit must lie past a round
// that was asked for after all of them were taken, and that confirmed every group.
func New(layout fsm.Layout, limit replica.CausalTime, copies []*Copy, states States) *Replay {
	r := &Replay{layout: layout, limit: limit, states: states, byGroup: map[fsm.Group]*Copy{}}
	for _, c := range copies {
		r.include(c)
	}
	return r
}

func (r *Replay) include(c *Copy) {
	c.log = log{spool: r.newSpool(), last: c.Last.Index}
	r.copies, r.byGroup[c.Group] = append(r.copies, c), c
}

func (r *Replay) newSpool() *disk.Spool {
	r.spools = append(r.spools, r.states.Spool())
	return r.spools[len(r.spools)-1]
}

// Close frees the logs.
func (r *Replay) Close() {
	for _, spool := range r.spools {
		spool.Reset()
	}
}

// Add takes the round that closed a moment. It reports whether the logs are now whole up to the limit.
func (r *Replay) Add(closedMs int64, excerpts []replica.Excerpt) (done bool, err error) {
	whole := r.wholeBefore()
	for i := range excerpts {
		if r.isToCome(excerpts[i].Group) {
			r.child(excerpts[i].Group, whole)
		}
		if err := r.queue(closedMs, &excerpts[i]); err != nil {
			return false, err
		}
	}
	return r.wholeBefore() >= r.limit, nil
}

func (r *Replay) wholeBefore() replica.CausalTime {
	before := r.limit
	for _, c := range r.copies {
		before = min(before, c.WholeBefore)
	}
	return before
}

func (r *Replay) queue(closedMs int64, x *replica.Excerpt) error {
	c := r.byGroup[x.Group]
	if c == nil {
		return fmt.Errorf("there is a log of %v, and no snapshot", x.Group)
	}
	var taken []replica.Entry
	for _, entry := range x.Entries {
		switch next := c.log.last + uint64(len(taken)) + 1; {
		case entry.Index < next:
		case entry.Causal >= r.limit && (entry.Index == next || c.WholeBefore >= r.limit):
			c.WholeBefore = r.limit
		case entry.Index > next:
			return fmt.Errorf("the log of %v lacks entry %d", c.Group, next)
		default:
			taken = append(taken, entry)
		}
	}
	if c.log.add(taken); x.Confirmed {
		c.WholeBefore = max(c.WholeBefore, replica.StartOf(closedMs+1))
	}
	return nil
}

// Finish brings the states to the cut, with so many groups loaded at once.
func (r *Replay) Finish(atOnce int) error {
	if err := r.replayTorrents(atOnce); err != nil {
		return err
	}
	// A ledger's entries are examined from the time at which some log may not be whole.
	whole := r.wholeBefore()
	hasCauses := func(c *Copy, e *replica.Entry) bool { return e.Causal < whole || r.hasBatches(c, e) }
	r.copies = slices.DeleteFunc(r.copies, func(c *Copy) bool { return r.isToCome(c.Group) })
	if err := r.replayEach(atOnce, r.ofKind(fsm.KindMember), hasCauses); err != nil {
		return err
	}
	if err := r.replayEach(1, r.ofKind(fsm.KindDirectory), func(*Copy, *replica.Entry) bool { return true }); err != nil {
		return err
	}
	for _, c := range r.copies {
		if len(c.log.waiting) > 0 {
			c.WholeBefore = min(c.WholeBefore, c.log.waiting[0].Causal)
		}
		if err := r.findOwed(c); err != nil {
			return err
		}
	}
	return nil
}

func (r *Replay) ofKind(kind fsm.Kind) []*Copy {
	return slices.DeleteFunc(slices.Clone(r.copies), func(c *Copy) bool { return c.Group.Kind() != kind })
}

func (r *Replay) replayEach(atOnce int, copies []*Copy, admit func(*Copy, *replica.Entry) bool) error {
	var replaying errgroup.Group
	replaying.SetLimit(atOnce)
	for _, c := range copies {
		replaying.Go(func() error { return r.replay(c, admit) })
	}
	return replaying.Wait()
}

// replay loads a group, applies its entries for as long as they are admitted, and parks it.
func (r *Replay) replay(c *Copy, admit func(*Copy, *replica.Entry) bool) error {
	m, history, err := r.states.Load(c.Group)
	if err != nil {
		return err
	}
	var commands [][]byte
	for r.noteSealed(c, m); ; r.noteSealed(c, m) {
		entry, err := c.log.next()
		if err != nil {
			return err
		}
		if entry == nil || !admit(c, entry) {
			break
		}
		history.Enter(entry.Index)
		commands = slices.AppendSeq(commands[:0], entry.Commands())
		for some := range slices.Chunk(commands, fsm.PreviewMax) {
			fsm.Preview(m, some)
			for _, command := range some {
				if err := r.apply(c, m, entry, command); err != nil {
					return err
				}
			}
		}
		history.Commit()
		c.Last, c.log.waiting = entry.Stamp, c.log.waiting[1:]
	}
	if members, is := m.(*ledger.Shard); is {
		for _, source := range r.layout.TorrentGroups() {
			c.cursors = append(c.cursors, members.Cursor(source))
		}
	}
	return r.states.Park(c.Group, m)
}
