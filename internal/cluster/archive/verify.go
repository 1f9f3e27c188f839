package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
)

// Verify checks every block of every table, and copies what it reads to sink, which sets
// the pace. It reads the files, since Pebble's cache would hide damage to the blocks that it holds.
// Damage fails the Store.
func (s *Store) Verify(sink io.Writer) error {
	levels, err := s.db.SSTables()
	if err != nil {
		return s.readEnded(err)
	}
	for _, tables := range levels {
		for _, table := range tables {
			if err := s.readEnded(s.verifyTable(fileOf(&table), sink)); err != nil {
				return err
			}
		}
	}
	return cmp.Or(s.CheckFiles(), s.Err())
}

func fileOf(table *pebble.SSTableInfo) string { return table.BackingSSTNum.String() + ".sst" }

// CheckFiles finds a table that is cut short or gone, without reading any. Damage fails the Store.
// One that is opened for Salvage passes, since its other tables may be sound.
func (s *Store) CheckFiles() error {
	if s.mode == Salvage || s.Err() != nil {
		return s.Err()
	}
	levels, err := s.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		path := s.files.PathJoin(s.dir, fileOf(&table))
		switch info, err := s.files.Stat(path); {
		case errors.Is(err, fs.ErrNotExist) && !s.lists(fileOf(&table)): // A compaction has read it since.
		case err != nil:
			return s.readEnded(err)
		case uint64(info.Size()) != table.Size:
			return s.readEnded(disk.Damaged("%s has %d bytes, and had %d", path, info.Size(), table.Size))
		}
	}
	return s.readEnded(err)
}

func (s *Store) lists(file string) bool {
	levels, _ := s.db.SSTables()
	return slices.ContainsFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool { return fileOf(&table) == file })
}

func (s *Store) verifyTable(name string, sink io.Writer) error {
	file, err := disk.Rereading(s.files, nil).Open(s.files.PathJoin(s.dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // A compaction has read it since, or CheckFiles finds it gone.
	}
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(copyingFile{file, sink})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, s.readerOptions)
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

type copyingFile struct {
	vfs.File
	sink io.Writer
}

func (f copyingFile) ReadAt(data []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(data, offset)
	if err == nil {
		_, err = f.sink.Write(data)
	}
	return n, err
}
