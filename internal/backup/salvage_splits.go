package backup

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// findSplits settles the layout. A node may have stopped before it had saved a child, whose first state then comes from its parent's log.
func (s *salvage) findSplits(factory fsm.Factory) error {
	maps.DeleteFunc(s.copies, func(group fsm.Group, c *groupCopy) bool {
		return s.layout.SplitOf(group) > 0 && c.log.Snapshot.Index < replica.ChildStart().Index // it has a vote, and no state
	})
	for _, group := range s.layout.Largest().TorrentGroups() {
		if c := s.copies[group]; c != nil {
			s.layout = s.layout.Including(group)
			if err := s.recoverChildren(c, factory); err != nil {
				return fmt.Errorf("%v: %w", group, err)
			}
		}
	}
	return nil
}

func (s *salvage) recoverChildren(parent *groupCopy, factory fsm.Factory) error {
	return s.redoSplits(parent, factory, func(child fsm.Group, atMs int64, snapshot []byte) {
		if s.copies[child] == nil {
			first := fsm.Stamp{AtMs: atMs, Index: replica.ChildStart().Index}
			s.copies[child] = &groupCopy{group: child, unsaved: snapshot, log: &replica.Kept{Snapshot: first, Last: first, Committed: first.Index}}
		}
	})
}

// remake gives a child that has a log and no snapshot yet its first state, from the same disk's log of its parent.
func (s *salvage) remake(c *groupCopy, factory fsm.Factory) (err error) {
	parent := &groupCopy{survivor: c.survivor}
	parent.group, _ = s.layout.Sides(s.layout.SplitOf(c.group))
	parent.log, err = c.survivor.Kept(parent.group)
	if err == nil && parent.log != nil {
		err = s.redoSplits(parent, factory, func(child fsm.Group, _ int64, snapshot []byte) {
			if child == c.group {
				c.survivor, c.unsaved = nil, snapshot
			}
		})
	}
	if err == nil && c.unsaved == nil {
		err = fmt.Errorf("its first state is lost with the log of %v; leave this data directory out", parent.group)
	}
	return err
}

// redoSplits applies a log that has a split to a machine of its own.
func (s *salvage) redoSplits(parent *groupCopy, factory fsm.Factory, made func(child fsm.Group, atMs int64, snapshot []byte)) error {
	entries, err := parent.entries()
	if !slices.ContainsFunc(entries, func(e replica.KeptEntry) bool { return slices.ContainsFunc(e.Commands, fsm.IsSplit) }) {
		return err
	}
	m := factory(parent.group, nowhere{})
	if err := parent.restore(m); err != nil {
		return err
	}
	for _, entry := range entries {
		for _, command := range entry.Commands {
			if snapshot, err := fsm.OpenReply(m.Apply(entry.Stamp, command, fsm.IsSplit(command))); err == nil && fsm.IsSplit(command) {
				_, child := s.layout.Sides(fsm.LastSplit(m))
				made(child, entry.AtMs, snapshot)
			}
		}
	}
	return nil
}

// checkSplits follows the replay. It refuses a parent that still has its child's torrents, which would count them twice.
func (s *salvage) checkSplits() error {
	for split := 1; split <= s.layout.Splits+1; split++ {
		parent, child := s.layout.Sides(split)
		switch made := s.copies[parent].lastSplit >= split; {
		case !made && split <= s.layout.Splits:
			return fmt.Errorf("the copy of %v ends before %v was split off it; add the data directory of another node that held it", parent, child)
		case made && split > s.layout.Splits:
			return fmt.Errorf("there is no replica of %v; add the data directory of a node that held it", child)
		}
	}
	return nil
}
