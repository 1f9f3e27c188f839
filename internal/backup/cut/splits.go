package cut

import (
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// A shard that was split off after the snapshots has only a log. Its entries wait until its parent's copy has made its first
// state. Splits are applied in the order of their numbers, so the cut has a layout that the cluster really had.

// Copies returns, after Finish, the copy of each group in the layout that it has reached.
func (r *Replay) Copies() []*Copy { return r.copies }

// isToCome reports whether a group is the child of a split that has not been applied.
func (r *Replay) isToCome(group fsm.Group) bool { return r.layout.SplitOf(group) > r.layout.Splits }

// child returns the copy of such a group, which has no entry before a time.
func (r *Replay) child(group fsm.Group, from replica.CausalTime) *Copy {
	if r.byGroup[group] == nil {
		r.include(&Copy{Group: group, Last: replica.ChildStart(), WholeBefore: from})
	}
	return r.byGroup[group]
}

// replayTorrents parks a shard that has to wait for another's split, and loads it again after that.
func (r *Replay) replayTorrents(atOnce int) error {
	for {
		ready := slices.DeleteFunc(r.ofKind(fsm.KindTorrent), func(c *Copy) bool {
			return r.isToCome(c.Group) || c.sealed != nil && (len(c.log.waiting) == 0 || !r.skipsNoSplit(c, &c.log.waiting[0]))
		})
		if len(ready) == 0 {
			return nil
		}
		if err := r.replayEach(atOnce, ready, r.skipsNoSplit); err != nil {
			return err
		}
	}
}

// skipsNoSplit reports whether an entry need not wait for another shard's split.
func (r *Replay) skipsNoSplit(_ *Copy, entry *replica.Entry) bool {
	for command := range entry.Commands() {
		if split, is := torrent.Split.Request(command); is {
			r.mu.Lock()
			skips := split.Number > r.layout.Splits+1
			r.mu.Unlock()
			if skips {
				return false
			}
		}
	}
	return true
}

// apply runs one of an entry's commands, and starts the child if that is a split.
func (r *Replay) apply(c *Copy, m fsm.StateMachine, entry *replica.Entry, command []byte) error {
	splits := c.Group.Kind() == fsm.KindTorrent && fsm.IsSplit(command)
	reply := m.Apply(entry.Stamp, command, splits)
	if fsm.Unsupported(reply) {
		return fmt.Errorf("%v: entry %d has a command of a later build", c.Group, entry.Index)
	}
	if !splits {
		return nil
	}
	snapshot, refusal := fsm.OpenReply(reply)
	if refusal != nil {
		return nil //nolint:nilerr // the cluster refused it too
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	_, group := r.layout.Sides(fsm.LastSplit(m))
	r.layout, r.child(group, entry.Causal).Last.AtMs = r.layout.Including(group), entry.AtMs
	return r.states.Begin(group, snapshot)
}
