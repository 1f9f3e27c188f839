package disk

import (
	"bytes"
	"io"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// spoolPartBytes is how much a Spool keeps in memory, and writes or frees at once.
	spoolPartBytes = 1 << 20
	// spoolLeavesBytes is the room that it leaves on the disk, which the log needs more. It is chosen.
	spoolLeavesBytes = 1 << 30
	// spoolFreeEvery spaces the freeing of its parts, since the log's syncs wait for that.
	spoolFreeEvery = 3 * time.Millisecond
)

// Spool keeps hundreds of megabytes for a while, in a file that has no name and is never synced.
// What the disk has no room for stays in memory, so writing never fails.
type Spool struct {
	// Dir is on the file system to use.
	Dir string

	file   *os.File
	stored int64
	// parts follow what is stored. There are several only once the disk has refused one.
	parts [][]byte
}

// Write appends a copy of data.
func (s *Spool) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if len(s.parts) == 1 && len(s.parts[0]) == spoolPartBytes && s.store(s.parts[0]) {
			s.parts[0] = s.parts[0][:0]
		}
		if n := len(s.parts); n == 0 || len(s.parts[n-1]) == spoolPartBytes {
			s.parts = append(s.parts, nil)
		}
		last := &s.parts[len(s.parts)-1]
		n := min(len(rest), spoolPartBytes-len(*last))
		*last, rest = append(*last, rest[:n]...), rest[n:]
	}
	return len(data), nil
}

func (s *Spool) store(part []byte) bool {
	usage, err := vfs.Default.GetDiskUsage(s.Dir)
	if err != nil || usage.AvailBytes < spoolLeavesBytes {
		return false
	}
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.Dir, "spool-*"+TempSuffix); err != nil || os.Remove(s.file.Name()) != nil {
			return false
		}
	}
	if _, err = s.file.WriteAt(part, s.stored); err == nil {
		s.stored += int64(len(part))
	}
	return err == nil
}

// Len returns how many bytes were written.
func (s *Spool) Len() int {
	length := int(s.stored)
	for _, part := range s.parts {
		length += len(part)
	}
	return length
}

// Reader reads from the start. It lasts until the next Write or Reset.
func (s *Spool) Reader() io.Reader {
	readers := []io.Reader{io.NewSectionReader(s.file, 0, s.stored)}
	for _, part := range s.parts {
		readers = append(readers, bytes.NewReader(part))
	}
	return io.MultiReader(readers...)
}

// Reset empties it, and frees its file.
func (s *Spool) Reset() {
	if file, size := s.file, s.stored; file != nil {
		go func() {
			for ; size > spoolPartBytes && file.Truncate(size-spoolPartBytes) == nil; size -= spoolPartBytes {
				time.Sleep(spoolFreeEvery)
			}
			_ = file.Close() // nothing in it is needed
		}()
	}
	*s = Spool{Dir: s.Dir}
}
