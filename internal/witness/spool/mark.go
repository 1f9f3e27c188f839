package spool

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// mark is a file beside the database that counts the writes which are known to be on disk. Pebble takes
// damage in its last log for the log's end, and this count is how that is noticed. It is written after
// each sync and is never synced itself, so it may be behind the database, but is never ahead of a sound one.
type mark struct {
	file   vfs.File
	writes uint64
}

const markBytes = 12

// openMark takes a file that is missing or fails its checksum for a count of zero.
func openMark(disk vfs.FS, dir string) (*mark, error) {
	file, err := disk.OpenReadWrite(disk.PathJoin(dir, "synced"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	m, stored := &mark{file: file}, make([]byte, markBytes)
	if _, err := file.ReadAt(stored, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, errors.Join(err, file.Close())
	}
	if crc32.ChecksumIEEE(stored[:8]) == binary.BigEndian.Uint32(stored[8:]) {
		m.writes = binary.BigEndian.Uint64(stored)
	}
	return m, nil
}

func (m *mark) set(writes uint64) error {
	m.writes = writes
	stored := binary.BigEndian.AppendUint64(nil, writes)
	_, err := m.file.WriteAt(binary.BigEndian.AppendUint32(stored, crc32.ChecksumIEEE(stored)), 0)
	return err
}
