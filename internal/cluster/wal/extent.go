package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
)

// extent is a segment and a size that it has durably reached.
//
// The frames alone cannot tell a log that was cut short from one whose last write was torn. So
// before a frame in a new segment, or in a new part of one, counts as written, the extent is
// noted in the name of an empty file. A rename needs one sync and no free space, and cannot be torn.
// Segments never shrink, so the note stays true if a build that does not know it writes on.
type extent struct {
	segment uint64
	bytes   int
}

const (
	extentFormat = "%016x-%016x.extent"
	// sectorBytes is the least that a disk writes.
	sectorBytes = 512
)

func (e extent) name() string { return fmt.Sprintf(extentFormat, e.segment, e.bytes) }

// extentsIn returns the notes among a folder's files, the latest last. A crash in a rename may leave two.
func extentsIn(files []string) (extents []extent) {
	for _, file := range slices.Sorted(slices.Values(files)) {
		var e extent
		if _, err := fmt.Sscanf(file, extentFormat, &e.segment, &e.bytes); err == nil {
			extents = append(extents, e)
		}
	}
	return extents
}

// checkExtent reports a log that has lost its end. Rest is what follows its last whole frame.
// A cut that takes only unused space loses nothing.
func (s *segments) checkExtent(extents []extent, rest []byte) error {
	short := len(extents) == 0 && s.prepared%sectorBytes != 0
	for _, e := range extents {
		if e.segment > s.current() || e.segment == s.current() && s.offset == 0 {
			return disk.Damaged("%s, the end of the log, is missing or has no frame", s.path(e.segment))
		}
		short = short || e.segment == s.current() && e.bytes > s.prepared
	}
	if short && mayRunPast(rest, s.last.Counter+1) {
		return disk.Damaged("%s is cut short, at %d bytes", s.path(s.current()), s.prepared)
	}
	return nil
}

// resumeExtent keeps the latest note, and has it cover the log as it was opened.
func (s *segments) resumeExtent(extents []extent) error {
	for _, e := range extents {
		if s.extent != (extent{}) {
			if err := s.files.Remove(s.files.PathJoin(s.dir, s.extent.name())); err != nil {
				return err
			}
		}
		s.extent = e
	}
	return s.noteExtent()
}

// noteExtent brings the note up to the current segment, which must be synced, once that has a frame.
func (s *segments) noteExtent() error {
	reached := extent{s.current(), s.prepared}
	if reached == s.extent || s.offset == 0 {
		return nil
	}
	path := s.files.PathJoin(s.dir, reached.name())
	err := s.files.Rename(s.files.PathJoin(s.dir, s.extent.name()), path)
	if errors.Is(err, fs.ErrNotExist) {
		var file vfs.File
		if file, err = s.files.Create(path, vfs.WriteCategoryUnspecified); err == nil {
			err = file.Close()
		}
	}
	if err != nil {
		return err
	}
	s.extent = reached
	return disk.SyncDir(s.files, s.dir)
}
