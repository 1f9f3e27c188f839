package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"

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
		return classify(err)
	}
	for _, tables := range levels {
		for _, table := range tables {
			err := disk.Classify(s.verifyTable(table.BackingSSTNum.String()+".sst", sink))
			if errors.Is(err, disk.ErrDamaged) {
				s.fail(err)
			}
			if err != nil {
				return err
			}
		}
	}
	return s.Err()
}

func (s *Store) verifyTable(name string, sink io.Writer) error {
	file, err := disk.Rereading(s.files, nil).Open(s.files.PathJoin(s.dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // A compaction has read it since.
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
