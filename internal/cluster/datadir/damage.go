package datadir

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"sort"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/wal"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	damagedDir = "damaged"
	// Of each part, the first that was set aside and the latest are kept.
	latestSuffix = ".latest"
)

// setAside takes a damaged part out of use. It is kept in case the other copies are lost too.
func (d *Dir) setAside(path, name string, cause error) error {
	taken, err := d.has(damagedDir, name)
	if taken {
		name += latestSuffix
	}
	target := d.path(damagedDir, name)
	d.Logger.Error("stored data is damaged, and will be rebuilt", "part", path, "kept_in", target, "error", cause)
	if err := errors.Join(err, disk.MakeDir(d.Files, d.path(damagedDir)), d.Files.RemoveAll(target)); err != nil {
		return err
	}
	d.SetAsides.Add(1)
	if err := d.rename(path, target); !errors.Is(err, fs.ErrNotExist) { // a part may be missing altogether
		return err
	}
	return nil
}

// noteGap makes lost history known. Pebble opens without complaint when all its
// files are gone, or the end of its manifest is, and then nothing was set aside.
func (s *Store) noteGap(group fsm.Group) error {
	d := s.dir
	d.Logger.Warn("the archive lacks history that it once had, which will be fetched again", "shard", group.String())
	d.SetAsides.CompareAndSwap(0, 1)
	return disk.MakeDir(d.Files, d.path(damagedDir))
}

// HasSetAside reports whether a damaged part is being kept.
func (d *Dir) HasSetAside() bool {
	kept, _ := d.has(damagedDir)
	return kept
}

// DeleteSetAside deletes the damaged parts.
func (d *Dir) DeleteSetAside() error { return d.Files.RemoveAll(d.path(damagedDir)) }

// replaceLog gives up every replica, since their votes are lost. The archive stays, so
// their successors are sent only the history that is newer.
func (s *Store) replaceLog(cause error) error {
	d, temp := s.dir, s.path("log"+disk.TempSuffix)
	var tombstones []replica.Record
	for _, group := range d.Layout.Groups() {
		tombstones = append(tombstones, replica.Lost(group))
	}
	if err := d.Files.RemoveAll(temp); err != nil {
		return err
	}
	if err := wal.Create(d.Files, temp, d.logOptions(s.ID), tombstones...); err != nil {
		return err
	}
	if err := d.setAside(s.path("log"), "log", cause); err != nil {
		return err
	}
	return d.rename(temp, s.path("log"))
}

// setAsideArchiveName has the store's id, so that no other store takes history from it.
func (s *Store) setAsideArchiveName() string { return fmt.Sprintf("archive-%016x", s.ID) }

// SetAsideArchive takes a damaged archive, which must be closed, out of use. The next
// Open keeps the log and the snapshots, and so every vote, and finds gaps in the history.
func (s *Store) SetAsideArchive(cause error) error {
	return s.dir.setAside(s.path("archive"), s.setAsideArchiveName(), cause)
}

// SalvageHistory fills a group's gap from an archive that was set aside, and reports
// whether it did. That works for each group whose own blocks the damage has spared.
func (s *Store) SalvageHistory(ctx context.Context, group fsm.Group) bool {
	for _, path := range s.setAsideArchives() {
		err := s.salvageFrom(ctx, path, group, 0, func(r io.Reader) error { return s.FillHistory(group, r) })
		if err == nil {
			return true
		}
		s.dir.Logger.Info("the archive that was set aside lacks a sound copy of this history", "shard", group.String(), "error", err)
	}
	return false
}

// SalvageLaterHistory shortens a group's gap by all that an archive which was set aside has after its last
// damage. A replica that has fallen behind can then be brought up to date, and has the rest.
func (s *Store) SalvageLaterHistory(ctx context.Context, group fsm.Group) {
	history, err := s.Archive.Group(group)
	if err != nil {
		return
	}
	for _, path := range s.setAsideArchives() {
		// An export reads no block that has only earlier entries.
		gap := history.Gap()
		after := uint64(sort.Search(int(gap), func(after int) bool {
			return s.salvageFrom(ctx, path, group, uint64(after), func(r io.Reader) error { return archive.Check(r, group, math.MaxUint64, nil) }) == nil
		}))
		if after < gap {
			err := s.salvageFrom(ctx, path, group, after, func(r io.Reader) error { return history.FillAfter(r, after) })
			s.dir.Logger.Info("taking the later history from the archive that was set aside", "shard", group.String(), "after", after,
				"error", errors.Join(err, s.Archive.Flush()))
		}
	}
}

func (s *Store) setAsideArchives() (paths []string) {
	for _, name := range []string{s.setAsideArchiveName(), s.setAsideArchiveName() + latestSuffix} {
		if kept, _ := s.dir.has(damagedDir, name); kept {
			paths = append(paths, s.dir.path(damagedDir, name))
		}
	}
	return paths
}

// salvageFrom has use read an export of what an archive holds after an entry.
func (s *Store) salvageFrom(ctx context.Context, path string, group fsm.Group, after uint64, use func(io.Reader) error) error {
	kept, err := archive.Open(s.dir.Files, path, s.dir.Logger, archive.Salvage)
	if err != nil {
		return err
	}
	defer kept.Close()
	source, err := kept.Group(group)
	if err != nil {
		return err
	}
	r, w := io.Pipe()
	defer context.AfterFunc(ctx, func() { w.CloseWithError(ctx.Err()) })()
	exported := make(chan struct{})
	go func() {
		defer close(exported)
		w.CloseWithError(source.Export(w, archive.Since(after)))
	}()
	err = use(r)
	r.CloseWithError(err)
	<-exported
	return err
}

// FillHistory closes a group's gap for good, from an export of another copy.
func (s *Store) FillHistory(group fsm.Group, export io.Reader) error {
	history, err := s.Archive.Group(group)
	if err != nil {
		return err
	}
	if err := history.Fill(export); err != nil {
		return err
	}
	return s.Archive.Flush()
}
