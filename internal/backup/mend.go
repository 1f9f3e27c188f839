package backup

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/datadir"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Mend fills the gap in a running node's history of a group. The backup must reach the gap's end.
func (f *File) Mend(ctx context.Context, node datadir.Options, group fsm.Group) error {
	if len(f.MayLack) > 0 {
		return errors.New("a salvaged backup may hold entries that the cluster never committed")
	}
	return f.mend(ctx, node, group, f.History)
}

// Mend is File's.
func (p *Point) Mend(ctx context.Context, node datadir.Options, group fsm.Group) error {
	return p.mend(ctx, node, group, func(group fsm.Group, read func(io.Reader) error) error {
		return new(lostParts).history(p.historyParts(group), read) // A damaged part must fail it.
	})
}

// mend joins the parts of the history first, since a later one may delete from an earlier.
func (m *Manifest) mend(ctx context.Context, node datadir.Options, group fsm.Group, history func(fsm.Group, func(io.Reader) error) error) error {
	if _, has := m.Shards[group.String()]; !has {
		return fmt.Errorf("the backup is from before %v was split off", group)
	}
	epoch, err := m.epoch()
	if err != nil {
		return err
	}
	scratch, release, err := openScratch()
	if err != nil {
		return err
	}
	defer release()
	joined, err := scratch.Group(group)
	if err != nil {
		return err
	}
	if err := history(group, func(r io.Reader) error { return joined.Import(r, joined.Mark()) }); err != nil {
		return err
	}
	return datadir.SupplyHistory(ctx, node, datadir.Provenance{Epoch: epoch, Group: group}, func(w io.Writer) error { return joined.Export(w, archive.Since(0)) })
}
