// Package cut replays the groups' logs to one moment.
//
// Each group stops before its first entry that has a later replica.CausalTime. An effect is always later than its cause, so the
// cut is consistent whatever the clocks said, and no command needs a rule here. Every group has a state that it really had.
// Last, each outbox gets back the batches that it has dropped and that its ledger lacks.
//
// A group that had no leader at the end of the backup may lack entries from before the moment. The others are not cut back
// to it, since that could lose hours of them. Only a ledger that took a batch from those entries stops there, so that no byte counts twice.
package cut

import (
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// batchBytes of entries are gathered before the groups apply them, each on its own core.
const batchBytes = 32 << 20

// Archive is told which entry a machine's writes belong to.
type Archive interface {
	Enter(index uint64)
	Commit() (mark uint64)
}

// Copy is one group on its way from a snapshot to the cut.
type Copy struct {
	Group   fsm.Group
	Machine fsm.StateMachine
	Archive Archive
	// Last is the stamp of the last entry that Machine has.
	Last fsm.Stamp
	// WholeBefore is the time before which it is known to lack no entry.
	WholeBefore replica.CausalTime

	waiting  []replica.Entry
	routes   []route // of a torrent shard
	offshoot *offshoot
}

// Replay takes the logs round by round, and applies the entries before a limit.
type Replay struct {
	// LoadChild sets the Machine and the Archive of a shard that a split has made.
	LoadChild func(c *Copy, snapshot []byte) error

	layout  fsm.Layout
	limit   replica.CausalTime
	copies  []*Copy
	byGroup map[fsm.Group]*Copy

	addedBytes int
}

// New begins at the snapshots of every group but the roster. The limit must lie past a round
// that was asked for after all of them were taken, and that confirmed every group.
func New(layout fsm.Layout, limit replica.CausalTime, copies []*Copy) *Replay {
	r := &Replay{layout: layout, limit: limit, copies: copies, byGroup: map[fsm.Group]*Copy{}}
	for _, c := range copies {
		if r.byGroup[c.Group] = c; c.Group.Kind() == fsm.KindTorrent {
			c.watchOutbox(layout)
		}
	}
	return r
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
	if r.addedBytes >= batchBytes {
		err = r.advance()
	}
	return r.wholeBefore() >= r.limit, err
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
	for _, entry := range x.Entries {
		switch next := c.Last.Index + uint64(len(c.waiting)) + 1; {
		case entry.Index < next:
		case entry.Causal >= r.limit && (entry.Index == next || c.WholeBefore >= r.limit):
			c.WholeBefore = r.limit
		case entry.Index > next:
			return fmt.Errorf("the log of %v lacks entry %d", c.Group, next)
		default:
			c.waiting, r.addedBytes = append(c.waiting, entry), r.addedBytes+entry.Bytes()
		}
	}
	if x.Confirmed {
		c.WholeBefore = max(c.WholeBefore, replica.StartOf(closedMs+1))
	}
	return nil
}

// Finish brings the machines to the cut.
func (r *Replay) Finish() error {
	if err := r.advance(); err != nil {
		return err
	}
	r.copies = slices.DeleteFunc(r.copies, func(c *Copy) bool { return r.isToCome(c.Group) })
	for _, c := range r.copies {
		if len(c.waiting) > 0 {
			c.WholeBefore = min(c.WholeBefore, c.waiting[0].Causal)
		}
		if err := r.requeue(c); err != nil {
			return err
		}
	}
	return nil
}

// advance applies the waiting entries. A ledger's are examined from the time at which some log may not be whole.
func (r *Replay) advance() error {
	whole := r.wholeBefore()
	isReady := func(c *Copy, e *replica.Entry) bool {
		if c.Group.Kind() == fsm.KindMember {
			return e.Causal < whole
		}
		return !r.skipsSplit(c, e)
	}
	for more := true; more; {
		err := r.applyWhile(isReady)
		if err == nil {
			more, err = r.startChild()
		}
		if err != nil {
			return err
		}
	}
	if err := r.applyWhile(r.hasBatches); err != nil {
		return err
	}
	for _, c := range r.copies {
		r.forgetDelivered(c)
	}
	r.addedBytes = 0
	return nil
}

func (r *Replay) applyWhile(admit func(*Copy, *replica.Entry) bool) error {
	var applying errgroup.Group
	applying.SetLimit(runtime.GOMAXPROCS(0))
	for _, c := range r.copies {
		if !r.isToCome(c.Group) {
			applying.Go(func() error { return c.applyWhile(admit) })
		}
	}
	return applying.Wait()
}

func (c *Copy) applyWhile(admit func(*Copy, *replica.Entry) bool) error {
	var applied int
	var commands [][]byte
	for ; applied < len(c.waiting) && admit(c, &c.waiting[applied]); applied++ {
		entry := &c.waiting[applied]
		c.Archive.Enter(entry.Index)
		commands = slices.AppendSeq(commands[:0], entry.Commands())
		for some := range slices.Chunk(commands, fsm.PreviewMax) {
			fsm.Preview(c.Machine, some)
			for _, command := range some {
				if fsm.Unsupported(c.apply(entry, command)) {
					return fmt.Errorf("%v: entry %d has a command of a later build", c.Group, entry.Index)
				}
			}
		}
		c.Last = entry.Stamp
		c.noteSealed()
	}
	c.Archive.Commit()
	c.waiting = slices.Delete(c.waiting, 0, applied)
	return nil
}
