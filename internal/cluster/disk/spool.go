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
	// Patience, unless zero, is how long a write may take. A disk that hangs then counts as one without room.
	Patience time.Duration

	// writePart is set only by tests.
	writePart func(file *os.File, dir string, part []byte, at int64) (*os.File, bool)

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
	type outcome struct {
		file   *os.File
		stored bool
	}
	done, write := make(chan outcome, 1), writePart
	if s.writePart != nil {
		write = s.writePart
	}
	go func(file *os.File, dir string, at int64) {
		file, stored := write(file, dir, part, at)
		done <- outcome{file, stored}
	}(s.file, s.Dir, s.stored)
	var tooLate <-chan time.Time
	if s.Patience > 0 {
		tooLate = time.After(s.Patience)
	}
	select {
	case o := <-done:
		if s.file = o.file; o.stored {
			s.stored += int64(len(part))
		}
		return o.stored
	case <-tooLate:
		return false // The part never changes again, and the collector closes a file that comes later.
	}
}

// writePart makes the file if it is nil.
func writePart(file *os.File, dir string, part []byte, at int64) (_ *os.File, stored bool) {
	usage, err := vfs.Default.GetDiskUsage(dir)
	if err != nil || usage.AvailBytes < spoolLeavesBytes {
		return file, false
	}
	if file == nil {
		if file, err = os.CreateTemp(dir, "spool-*"+TempSuffix); err != nil || os.Remove(file.Name()) != nil {
			return file, false
		}
	}
	_, err = file.WriteAt(part, at)
	return file, err == nil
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
	s.file, s.stored, s.parts = nil, 0, nil
}
