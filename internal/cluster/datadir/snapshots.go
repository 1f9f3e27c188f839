package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"strconv"
	"strings"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// SnapshotBytesMax bounds one group's snapshot. At tenfold size a torrent
// shard's is a few hundred megabytes.
const SnapshotBytesMax = 16 << 30

const snapshotSuffix = ".snap"

// snapshotHeader is the record that opens a snapshot file. The snapshot is the rest of
// the file, or in version 1 a second record.
type snapshotHeader struct {
	version uint8
	group   fsm.Group
	index   uint64
	// archiveMark is how far the archive was durable. One that is behind it has
	// lost history that the log can no longer give back.
	archiveMark uint64
}

func (h *snapshotHeader) Code(c *codec.Coder) {
	h.version = codec.Version(c, "snapshot file", 2)
	codec.Uint(c, &h.group)
	codec.Uint(c, &h.index)
	codec.Uint(c, &h.archiveMark)
}

func (s *Store) snapshotDir() string { return s.path("snapshots") }

func (s *Store) snapshotPath(group fsm.Group, index uint64) string {
	return s.dir.Files.PathJoin(s.snapshotDir(), fmt.Sprintf("%v.%d%s", group, index, snapshotSuffix))
}

func (s *Store) prepareSnapshots() error {
	if err := disk.MakeDir(s.dir.Files, s.snapshotDir()); err != nil {
		return err
	}
	return s.deleteSnapshots(func(name string) bool { return strings.HasSuffix(name, disk.TempSuffix) })
}

// SaveSnapshot makes the group's archive durable, and then the snapshot. Saves,
// prunes and drops of one group must not overlap.
func (s *Store) SaveSnapshot(group fsm.Group, index uint64, pieces iter.Seq[[]byte]) error {
	history, err := s.Archive.Group(group)
	if err != nil {
		return err
	}
	header := snapshotHeader{group: group, index: index, archiveMark: history.Mark()}
	write := disk.WriteQuick
	if s.dir.Layout.SplitOf(group) > 0 && index == replica.ChildStart().Index && header.archiveMark == 0 {
		write = disk.WriteQuickNow // Announces wait for a child's first snapshot, which has no history.
	} else if err := history.Flush(); err != nil {
		return err
	}
	defer s.noteSnapshot(group, index)
	return write(s.dir.Files, s.snapshotPath(group, index), func(w io.Writer) error {
		if err := disk.WriteRecord(w, codec.Encode(&header)); err != nil {
			return err
		}
		for piece := range pieces {
			if _, err := w.Write(piece); err != nil {
				return err
			}
		}
		return nil
	})
}

// UseSnapshot has use read a snapshot of so many bytes, each of which has passed a checksum. Damage to
// any of it takes the place of use's error. If the archive does not reach the snapshot, the
// history up to there first becomes a gap. A missing file matches both fs.ErrNotExist and disk.ErrDamaged.
func (s *Store) UseSnapshot(group fsm.Group, index uint64, use func(snapshot io.Reader, length int) error) error {
	return s.streamSnapshot(group, index, func(archiveMark uint64, snapshot io.Reader, length int) error {
		if err := s.requireHistory(group, index, archiveMark); err != nil {
			return err
		}
		return use(snapshot, length)
	})
}

// restoreChunkBytes of a snapshot are decoded at a time. They fit a processor's own cache.
const restoreChunkBytes = 256 << 10

// RestoreSnapshot is UseSnapshot that restores m, and returns the snapshot's length.
// An empty one leaves m as it is. After an error m must not be used.
func (s *Store) RestoreSnapshot(group fsm.Group, index uint64, m fsm.StateMachine) (length int, _ error) {
	err := s.UseSnapshot(group, index, func(snapshot io.Reader, bytes int) error {
		if length = bytes; length == 0 {
			return nil
		}
		return fsm.RestoreFrom(m, new(codec.StreamDecoder(length, restoreChunkBytes, func(chunk []byte) error {
			_, err := io.ReadFull(snapshot, chunk)
			return err
		})))
	})
	return length, err
}

func (s *Store) requireHistory(group fsm.Group, index, archiveMark uint64) error {
	history, err := s.Archive.Group(group)
	if err != nil {
		return err
	}
	s.noteSnapshot(group, index)
	if history.Mark() < archiveMark {
		return errors.Join(s.noteGap(group), history.Require(archiveMark))
	}
	return nil
}

// streamSnapshot is UseSnapshot that leaves the archive alone. Feature level 1 wrote the file packed.
func (s *Store) streamSnapshot(group fsm.Group, index uint64, use func(archiveMark uint64, snapshot io.Reader, length int) error) error {
	path := s.snapshotPath(group, index)
	read := func(file io.Reader, fileBytes int) error {
		header, snapshot, err := openSnapshot(file, fileBytes, path, group, index)
		if err != nil {
			return err
		}
		return use(header.archiveMark, snapshot, int(snapshot.N))
	}
	err := disk.StreamQuick(s.dir.Files, path, read)
	if !errors.Is(err, disk.ErrNotQuick) {
		return err
	}
	var data []byte
	if err := disk.ReadPacked(s.dir.Files, path, func(r io.Reader) (err error) {
		data, err = io.ReadAll(io.LimitReader(r, SnapshotBytesMax))
		return err
	}); err != nil {
		return err
	}
	return read(bytes.NewReader(data), len(data))
}

// readSnapshot is streamSnapshot into memory.
func (s *Store) readSnapshot(group fsm.Group, index uint64) (data []byte, archiveMark uint64, _ error) {
	err := s.streamSnapshot(group, index, func(mark uint64, snapshot io.Reader, length int) error {
		data, archiveMark = make([]byte, length), mark
		_, err := io.ReadFull(snapshot, data)
		return err
	})
	return data, archiveMark, err
}

// openSnapshot reads a file's contents up to the snapshot.
func openSnapshot(file io.Reader, fileBytes int, path string, group fsm.Group, index uint64) (header snapshotHeader, snapshot *io.LimitedReader, _ error) {
	snapshot = &io.LimitedReader{R: file, N: int64(fileBytes)}
	opening, err := disk.ReadRecord(snapshot, nil, SnapshotBytesMax)
	if err == nil {
		header, err = decodeHeader(opening, path, group, index)
	}
	if err == nil && header.version == 1 {
		var length int
		length, err = disk.ReadRecordLength(snapshot, nil, uint64(snapshot.N))
		snapshot.N = int64(length)
	}
	return header, snapshot, err
}

func decodeHeader(opening []byte, path string, group fsm.Group, index uint64) (header snapshotHeader, _ error) {
	if err := codec.Decode(opening, &header); err != nil {
		return header, fmt.Errorf("%s: %w", path, err)
	}
	if header.group != group || header.index != index {
		return header, disk.Damaged("%s holds %v at entry %d", path, header.group, header.index)
	}
	return header, nil
}

// PruneSnapshots deletes the group's snapshots below index.
func (s *Store) PruneSnapshots(group fsm.Group, index uint64) error {
	return s.deleteSnapshots(func(name string) bool {
		number, ours := strings.CutPrefix(strings.TrimSuffix(name, snapshotSuffix), group.String()+".")
		at, err := strconv.ParseUint(number, 10, 64)
		return ours && err == nil && at < index
	})
}

// Drop deletes the group's snapshots and its archive. It must not overlap the
// group's machine.
func (s *Store) Drop(group fsm.Group) error {
	history, err := s.Archive.Group(group)
	if err != nil {
		return err
	}
	s.forgetSnapshot(group)
	if err := errors.Join(s.PruneSnapshots(group, math.MaxUint64), history.Clear()); err != nil {
		return err
	}
	return s.Archive.Flush()
}

func (s *Store) deleteSnapshots(unwanted func(name string) bool) error {
	files := s.dir.Files
	names, err := files.List(s.snapshotDir())
	for _, name := range names {
		if unwanted(name) {
			err = errors.Join(err, files.Remove(files.PathJoin(s.snapshotDir(), name)))
		}
	}
	return err
}
