package backup

import (
	"fmt"
	"io"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/datadir"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// The disk with a group's best log may lack the start of its history. Another disk can give that, from its
// archive and its log. A part of it would not do, since it might bring back what an erasure in the rest has deleted.

func (c *groupCopy) lacksHistory() bool { return c.lacks != nil }

// mendHistory follows load. It joins the two parts in the archive scratch, which is nil if no gaps are allowed.
func (c *groupCopy) mendHistory(survivors []*datadir.Survivor, factory fsm.Factory, scratch *archive.Store) error {
	for i := 0; i < len(survivors) && c.lacksHistory(); i++ {
		if err := c.mendFrom(survivors[i], factory, scratch); err != nil {
			return err
		}
	}
	return nil
}

func (c *groupCopy) mendFrom(survivor *datadir.Survivor, factory fsm.Factory, scratch *archive.Store) error {
	lost := c.survivor.LostThrough(c.group)
	if survivor == c.survivor || lost == 0 {
		return nil
	}
	recent, release, err := openScratch()
	if err != nil {
		return err
	}
	defer release()
	donor := groupCopy{group: c.group, survivor: survivor}
	if donor.log, err = survivor.Kept(c.group); err != nil || donor.log == nil {
		return err
	}
	if unreadable := donor.load(factory, recent); unreadable != nil || donor.lacksHistory() {
		return nil //nolint:nilerr // the salvage can do without this disk, and names what it then lacks
	}
	if max(donor.stored.Mark(), donor.log.CommittedBeside(c.log)) < lost {
		return nil
	}
	if err := donor.apply(func(at fsm.Stamp, _ []byte) bool { return at.Index <= lost }); err != nil {
		return err
	}
	whole, err := scratch.Group(c.group)
	if err != nil {
		return err
	}
	err = importFrom(whole, func(w io.Writer) error {
		if err := donor.stored.ExportPart(w, archive.Span{Through: min(lost, donor.log.Snapshot.Index)}); err != nil {
			return err
		}
		if err := donor.recent.ExportPart(w, archive.Span{Through: lost}); err != nil {
			return err
		}
		return c.stored.Export(w, archive.Span{After: lost, Through: c.log.Snapshot.Index})
	})
	if err != nil {
		return fmt.Errorf("joining the history of two disks: %w", err)
	}
	c.stored, c.lacks = whole, nil
	return nil
}

func importFrom(history *archive.Group, export func(io.Writer) error) error {
	r, w := io.Pipe()
	exported := make(chan struct{})
	go func() {
		defer close(exported)
		w.CloseWithError(export(w))
	}()
	err := history.Import(r, 0)
	r.CloseWithError(err)
	<-exported
	return err
}
