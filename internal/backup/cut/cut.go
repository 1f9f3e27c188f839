// Package cut replays the groups' logs to one moment, and ends them where they agree.
//
// Each group stops before its first entry that is stamped later. That alone is no consistent cut, since the groups' leaders
// have different clocks, and their logs are read at different instants. So a group also stops before any command whose cause
// another group lacks, such as the delivery of a batch that its torrent shard has not sealed. Every group then has a
// state that it really had. Last, each outbox gets back the batches that it has dropped and that its ledger lacks.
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

// Limit is where a replay ends at the latest.
type Limit struct {
	MomentMs int64
	// DirectoryIndex, unless zero, is the directory's first entry to leave out.
	DirectoryIndex uint64
}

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
	// ConfirmedMs is the last moment before which the log is known to lack nothing.
	ConfirmedMs int64

	waiting []waitingEntry
	// limited is set once an entry lay past the limit. Until then wholeRound is the last round that was confirmed.
	limited    bool
	wholeRound int
	routes     []route // of a torrent shard
}

type waitingEntry struct {
	replica.Entry
	round int
}

// Replay takes the logs round by round. A round is asked for only after the one before it has ended.
//
// So a cause, which was committed before its effect was proposed, comes at the latest in the next round that confirms its
// group. The entries before a round that every group has whole are therefore applied without looking at them.
type Replay struct {
	layout  fsm.Layout
	limit   Limit
	copies  []*Copy
	byGroup map[fsm.Group]*Copy

	round, addedBytes int
}

// New begins at the snapshots of every group but the roster. The limit must lie past a round
// that was asked for after all of them were taken, and that confirmed every group.
func New(layout fsm.Layout, limit Limit, copies []*Copy) *Replay {
	r := &Replay{layout: layout, limit: limit, copies: copies, byGroup: map[fsm.Group]*Copy{}}
	for _, c := range copies {
		if r.byGroup[c.Group] = c; c.Group.Kind() == fsm.KindTorrent {
			c.watchOutbox(layout)
		}
	}
	return r
}

// Add takes the round that was asked for at a moment. It reports whether the logs are now whole up to the limit.
func (r *Replay) Add(momentMs int64, excerpts []replica.Excerpt) (done bool, err error) {
	r.round++
	for i := range excerpts {
		if err := r.queue(momentMs, &excerpts[i]); err != nil {
			return false, err
		}
	}
	if r.addedBytes >= batchBytes {
		err = r.advance()
	}
	return !slices.ContainsFunc(r.copies, func(c *Copy) bool { return c.ConfirmedMs < r.limit.MomentMs }), err
}

func (r *Replay) queue(momentMs int64, x *replica.Excerpt) error {
	c := r.byGroup[x.Group]
	if c == nil {
		return fmt.Errorf("there is a log of %v, and no snapshot", x.Group)
	}
	for _, entry := range x.Entries {
		next := c.Last.Index + uint64(len(c.waiting)) + 1
		leftOut := c.Group == fsm.Directory && entry.Index == r.limit.DirectoryIndex
		switch {
		case c.limited || entry.Index < next:
		case entry.Index > next:
			return fmt.Errorf("the log of %v lacks entry %d", c.Group, next)
		case entry.AtMs > r.limit.MomentMs || leftOut:
			c.limited, c.ConfirmedMs = true, r.limit.MomentMs
		default:
			c.waiting, r.addedBytes = append(c.waiting, waitingEntry{entry, r.round}), r.addedBytes+entry.Bytes()
		}
	}
	if x.Confirmed && !c.limited {
		c.wholeRound, c.ConfirmedMs = r.round, momentMs
	}
	return nil
}

// Finish brings the machines to the cut.
func (r *Replay) Finish() error {
	if err := r.advance(); err != nil {
		return err
	}
	for _, c := range r.copies {
		if err := r.requeue(c); err != nil {
			return err
		}
	}
	return nil
}

// advance applies every waiting entry whose causes are there.
func (r *Replay) advance() error {
	settled := r.round
	for _, c := range r.copies {
		settled = min(settled, c.wholeRound)
	}
	var applying errgroup.Group
	applying.SetLimit(runtime.GOMAXPROCS(0))
	for _, c := range r.copies {
		applying.Go(func() error {
			_, err := c.applyWhile(func(e *waitingEntry) bool { return e.round < settled })
			return err
		})
	}
	if err := applying.Wait(); err != nil {
		return err
	}
	for moved := true; moved; {
		moved = false
		for _, c := range r.copies {
			applied, err := c.applyWhile(func(e *waitingEntry) bool { return r.hasCauses(c.Group, &e.Entry) })
			if moved = moved || applied > 0; err != nil {
				return err
			}
		}
	}
	for _, c := range r.copies {
		r.forgetDelivered(c)
	}
	r.addedBytes = 0
	return nil
}

func (c *Copy) applyWhile(admit func(*waitingEntry) bool) (applied int, _ error) {
	var commands [][]byte
	for ; applied < len(c.waiting) && admit(&c.waiting[applied]); applied++ {
		entry := &c.waiting[applied]
		c.Archive.Enter(entry.Index)
		commands = slices.AppendSeq(commands[:0], entry.Commands())
		for some := range slices.Chunk(commands, fsm.PreviewMax) {
			fsm.Preview(c.Machine, some)
			for _, command := range some {
				if fsm.Unsupported(c.Machine.Apply(entry.Stamp, command, false)) {
					return 0, fmt.Errorf("%v: entry %d has a command of a later build", c.Group, entry.Index)
				}
			}
		}
		c.Last = entry.Stamp
		c.noteSealed()
	}
	c.Archive.Commit()
	c.waiting = slices.Delete(c.waiting, 0, applied)
	return applied, nil
}
