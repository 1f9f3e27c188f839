package datadir

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/yield"
)

// A snapshot's file passes from one store to another as it lies. The mark in its header holds there too,
// since the receiver takes the sender's history before it gives the file its name.

// ErrNotReceived marks a file that did not arrive whole and sound. That says nothing about this store.
var ErrNotReceived = errors.New("the snapshot did not arrive whole")

// LendSnapshot is UseSnapshot that gives use the file, unchecked. If use fails, the store checks it.
// A file of feature level 1 gives disk.ErrNotQuick.
func (s *Store) LendSnapshot(group fsm.Group, index uint64, use func(file *io.SectionReader) error) error {
	path := s.snapshotPath(group, index)
	return disk.LendQuick(s.dir.Files, path, func(contents io.Reader, length int, file *io.SectionReader) error {
		header, _, err := openSnapshot(contents, length, path, group, index)
		if err == nil {
			err = s.requireHistory(group, index, header.archiveMark)
		}
		if err != nil {
			return err
		}
		return use(file)
	})
}

// stagedPath is deleted by a start.
func (s *Store) stagedPath(group fsm.Group) string {
	return s.dir.Files.PathJoin(s.snapshotDir(), group.String()+".received"+snapshotSuffix+disk.TempSuffix)
}

// StageSnapshot writes a file that LendSnapshot gave, and changes no snapshot of the store. It checks the file as that
// passes, so the sender never waits long in silence. A group has one staged file, until AdoptSnapshot or DiscardStaged.
func (s *Store) StageSnapshot(group fsm.Group, index uint64, file io.Reader, bytes int) error {
	return disk.Replace(s.dir.Files, s.stagedPath(group), func(w io.Writer) error {
		turn, written := yield.Stream(yield.Compressing), &disk.Sink{To: w}
		defer turn.End()
		passing := bufio.NewReaderSize(io.TeeReader(turn.Between(io.LimitReader(file, int64(bytes))), written), restoreChunkBytes)
		err := disk.CheckQuick(passing, bytes, func(contents io.Reader) error {
			_, _, err := openSnapshot(contents, SnapshotBytesMax, "it", group, index)
			return err
		})
		if err == nil || written.Err != nil {
			return written.Err
		}
		return fmt.Errorf("%w: %s", ErrNotReceived, err.Error()) // not wrapped, so that it cannot pass for damage
	})
}

// AdoptSnapshot is SaveSnapshot of the staged file.
func (s *Store) AdoptSnapshot(group fsm.Group, index uint64) error {
	history, err := s.Archive.Group(group)
	if err == nil {
		err = history.Flush()
	}
	if err == nil {
		err = s.dir.Files.Rename(s.stagedPath(group), s.snapshotPath(group, index))
	}
	if err != nil {
		return err
	}
	s.noteSnapshot(group, index)
	return disk.SyncDir(s.dir.Files, s.snapshotDir())
}

// DiscardStaged deletes the group's staged file, if it has one.
func (s *Store) DiscardStaged(group fsm.Group) {
	_ = s.dir.Files.Remove(s.stagedPath(group)) // or else the next transfer or start does
}
