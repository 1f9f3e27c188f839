package cut

import (
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// A shard that was split off after the snapshots has only a log. Its entries wait until its parent's copy has made its first
// state. Splits are applied in the order of their numbers, so the cut has a layout that the cluster really had.

// Layout returns the shard map that the copies have reached.
func (r *Replay) Layout() fsm.Layout { return r.layout }

// Copies returns, after Finish, the copy of each group in Layout.
func (r *Replay) Copies() []*Copy { return r.copies }

// isToCome reports whether a group is the child of a split that has not been applied.
func (r *Replay) isToCome(group fsm.Group) bool { return r.layout.SplitOf(group) > r.layout.Splits }

// child returns the copy of such a group, which has no entry before a time.
func (r *Replay) child(group fsm.Group, from replica.CausalTime) *Copy {
	if r.byGroup[group] == nil {
		r.byGroup[group] = &Copy{Group: group, Last: replica.ChildStart(), WholeBefore: from}
		r.copies = append(r.copies, r.byGroup[group])
	}
	return r.byGroup[group]
}

// skipsSplit reports whether an entry has to wait for another shard's split.
func (r *Replay) skipsSplit(c *Copy, entry *replica.Entry) bool {
	for command := range entry.Commands() {
		if split, is := torrent.Split.Request(command); is && c.Group.Kind() == fsm.KindTorrent && split.Number > r.layout.Splits+1 {
			return true
		}
	}
	return false
}

// offshoot is the state that a split has made, and the entry of that split.
type offshoot struct {
	snapshot []byte
	entry    replica.Entry
}

// apply runs one of an entry's commands.
func (c *Copy) apply(entry *replica.Entry, command []byte) (reply []byte) {
	splits := c.Group.Kind() == fsm.KindTorrent && fsm.IsSplit(command)
	if reply = c.Machine.Apply(entry.Stamp, command, splits); splits {
		if snapshot, err := fsm.OpenReply(reply); err == nil {
			c.offshoot = &offshoot{snapshot, *entry}
		}
	}
	return reply
}

// startChild gives the next split's child its machine, and reports whether that split has been applied.
func (r *Replay) startChild() (started bool, _ error) {
	parent, group := r.layout.Sides(r.layout.Splits + 1)
	made := r.byGroup[parent].offshoot
	if made == nil {
		return false, nil
	}
	c := r.child(group, made.entry.Causal)
	r.layout, r.byGroup[parent].offshoot, c.Last.AtMs = r.layout.Including(group), nil, made.entry.AtMs
	if err := r.LoadChild(c, made.snapshot); err != nil {
		return false, err
	}
	c.watchOutbox(r.layout)
	return true, nil
}
