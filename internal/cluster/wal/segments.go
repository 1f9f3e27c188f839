package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
)

const (
	segmentSuffix = ".log"
	pageBytes     = 4096
	sectorBytes   = 512 // the least that a disk writes
	// growthSteps is in how many steps a new segment is filled with zeros ahead
	// of its frames. A sync that changes no file size needs no journal commit.
	growthSteps = 32
	// Snapshots free many segments at once, which the log soon needs again. Deleting one and filling another would
	// each hold up a sync. So it keeps sparesMax more than it has lately needed, and forgets one in forgetFrames.
	sparesMax, forgetFrames = 4, 2048
)

// segments is a run of frames in files, each named by its first frame's counter.
type segments struct {
	files        vfs.FS
	dir          string
	seed         uint32
	segmentBytes int
	readOnly     bool

	names            []uint64 // ascending; the last is being written
	oldest           uint64   // as the last frame records it
	last, beforeLast Position
	needed           int // the most segments that have lately held anything live

	file     vfs.File
	offset   int // where the next frame goes
	prepared int // the file's size

	watermark vfs.File

	sizes  map[uint64]int // how far each segment has frames
	damage error          // what a write or a read has met, and the sizes may not show
}

// visitor is given a frame's payload, which begins at an offset in a segment.
type visitor func(segment uint64, offset int, payload []byte) error

func (s *segments) path(name uint64) string { return segmentPath(s.files, s.dir, name) }

func segmentPath(files vfs.FS, dir string, name uint64) string {
	return files.PathJoin(dir, fmt.Sprintf("%016x%s", name, segmentSuffix))
}

func (s *segments) current() uint64 { return s.names[len(s.names)-1] }

// open visits the payload of every frame that is not in a spare segment, oldest first, and gets ready to
// append. A payload is valid only during its visit.
func (s *segments) open(visit visitor) error {
	listed, err := s.files.List(s.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, file := range listed {
		if name, err := strconv.ParseUint(strings.TrimSuffix(file, segmentSuffix), 16, 64); err == nil && name > 0 {
			s.names = append(s.names, name)
		}
	}
	if len(s.names) == 0 {
		return disk.Damaged("%s holds no log", s.dir)
	}
	slices.Sort(s.names)
	needed, data := s.withoutSpares()
	s.last.Counter = needed[0] - 1
	var tail []byte
	for _, name := range needed {
		if data, err = readAll(s.files, s.path(name), data); err == nil {
			tail, err = s.read(name, needed[0], data, visit)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", s.path(name), err)
		}
	}
	if s.oldest < needed[0] {
		return disk.Damaged("%s lacks the start of the log", s.dir)
	}
	if err := s.checkEnd(data[min(s.offset, len(data)):]); err != nil || s.readOnly {
		return err
	}
	if s.file, err = s.files.OpenReadWrite(s.path(s.current()), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	// The last frame may never have been synced. After a failed sync Linux even
	// serves it from pages marked clean, so it is written again.
	if _, err = s.file.WriteAt(tail, int64(s.offset-len(tail))); err != nil {
		return err
	}
	if err := errors.Join(s.file.SyncData(), disk.SyncDir(s.files, s.dir)); err != nil {
		return err
	}
	return s.resetWatermark()
}

// withoutSpares returns the names from the oldest that the last whole frame needs, and memory to read them in. After a
// peak the spares can be gigabytes. Any of them might have been deleted by now, so nothing is lost by passing over them.
// Damage that hides that frame is left for the reading to report.
func (s *segments) withoutSpares() (needed []uint64, data []byte) {
	var oldest uint64
	for i := len(s.names) - 1; i >= max(0, len(s.names)-2) && oldest == 0; i-- { // the last may have no frame yet
		var err error
		if data, err = readAll(s.files, s.path(s.names[i]), data); err != nil {
			break
		}
		for at, next := 0, s.names[i]; at < len(data); next++ {
			f, ok := parse(data[at:], s.seed, next, next)
			if !ok || f.version != formatVersion {
				break
			}
			at, oldest = at+f.size(), f.oldest
		}
	}
	return s.names[max(0, slices.Index(s.names, oldest)):], data
}

// read visits one segment's frames and returns the bytes of the last. The reading began at frame first.
func (s *segments) read(name, first uint64, data []byte, visit visitor) (tail []byte, err error) {
	if name != s.last.Counter+1 {
		return nil, disk.Damaged("the log breaks off after frame %d", s.last.Counter)
	}
	s.offset, s.prepared = 0, len(data)
	data = append(data, make([]byte, alignUp(len(data), frameAlign)-len(data))...)
	for {
		next := s.last.Counter + 1
		f, ok := parse(data[s.offset:], s.seed, next, next)
		if !ok && name == s.current() {
			if holdsLaterFrame(data[s.offset:], s.seed, next) {
				return nil, disk.Damaged("frame %d fails its checksum", next)
			}
			f, ok = restoreFrame(data[s.offset:], s.offset, s.seed, next)
		}
		switch {
		case !ok:
			return tail, nil
		case f.version != formatVersion:
			return nil, fmt.Errorf("the log has format version %d, and this build reads %d", f.version, formatVersion)
		case next > first && f.previous != s.last.Checksum:
			return nil, disk.Damaged("frame %d belongs to another copy of this log", next)
		}
		if err := visit(name, s.offset+headerBytes, f.payload); err != nil {
			return nil, err
		}
		tail = data[s.offset:][:f.size()]
		s.offset += f.size()
		s.sizes[name] = min(s.offset, s.prepared)
		s.beforeLast, s.last, s.oldest = Position{next - 1, f.previous}, f.Position, f.oldest
	}
}

// readAll reads a file into data, if that has room.
func readAll(files vfs.FS, path string, data []byte) ([]byte, error) {
	file, err := disk.Rereading(files, nil).Open(path)
	if err != nil {
		return nil, disk.Classify(err)
	}
	info, err := file.Stat()
	if err == nil {
		data = slices.Grow(data[:0], int(info.Size()))[:info.Size()]
		_, err = io.ReadFull(file, data)
	}
	return data, errors.Join(disk.Classify(err), file.Close())
}

// full reports whether the next frame should start a segment. A frame is never
// split, so a segment overshoots its size by less than one frame.
func (s *segments) full() bool { return s.offset >= s.segmentBytes }

// rotate starts a segment, in the file of one that is no longer needed if it can.
func (s *segments) rotate() error {
	if err := closeFile(&s.file); err != nil {
		return err
	}
	name := s.last.Counter + 1
	if s.spares() > 0 {
		if err := s.files.Rename(s.path(s.names[0]), s.path(name)); err != nil {
			return err
		}
		s.dropOldest()
	}
	file, err := s.files.OpenReadWrite(s.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.file, s.names = file, append(s.names, name)
	info, err := file.Stat()
	if err != nil {
		return err
	}
	s.offset, s.prepared = 0, int(info.Size())
	return disk.SyncDir(s.files, s.dir)
}

func (s *segments) dropOldest() {
	delete(s.sizes, s.names[0])
	s.names = s.names[1:]
}

func (s *segments) spares() int {
	count, _ := slices.BinarySearch(s.names, s.oldest)
	return count
}

// append seals, writes and syncs a frame, whose buffer starts with room for the
// header. It returns the buffer, which may have grown.
func (s *segments) append(buffer []byte, oldest uint64) ([]byte, error) {
	if err := s.noticeCut(); err != nil {
		return buffer, err
	}
	position := seal(buffer, s.seed, s.last, oldest)
	size := alignUp(len(buffer), frameAlign)
	buffer = appendParity(append(buffer, make([]byte, size-len(buffer))...), s.offset, s.seed, s.last)
	// Writing to the end of a page spares the kernel from reading it first.
	end := alignUp(s.offset+len(buffer), pageBytes)
	buffer = append(buffer, make([]byte, end-s.offset-len(buffer))...)
	if _, err := s.file.WriteAt(buffer, int64(s.offset)); err != nil {
		return buffer, err
	}
	if err := s.prepare(end); err != nil {
		return buffer, err
	}
	if err := s.file.SyncData(); err != nil {
		return buffer, err
	}
	s.offset += size
	s.sizes[s.current()] = s.offset
	s.beforeLast, s.last, s.oldest = s.last, position, oldest
	return buffer, s.raiseWatermark()
}

// prepare fills the next step of a growing file with zeros. It writes a page at
// a time, because Linux caches a large write as one large page, and counts all of
// that as written by each later sync.
func (s *segments) prepare(written int) error {
	if written <= s.prepared {
		return nil
	}
	zeros := make([]byte, pageBytes)
	for s.prepared = written; s.prepared < written+s.segmentBytes/growthSteps; s.prepared += pageBytes {
		if _, err := s.file.WriteAt(zeros, int64(s.prepared)); err != nil {
			return err
		}
	}
	return nil
}

// trim deletes at most one spare segment, so that what a crash leaves has no gap.
func (s *segments) trim() error {
	if s.last.Counter%forgetFrames == 0 {
		s.needed--
	}
	if s.needed = max(s.needed, len(s.names)-s.spares()); len(s.names) <= s.needed+sparesMax {
		return nil
	}
	if err := s.files.Remove(s.path(s.names[0])); err != nil {
		return err
	}
	s.dropOldest()
	return disk.SyncDir(s.files, s.dir)
}

func (s *segments) close() error { return errors.Join(closeFile(&s.file), closeFile(&s.watermark)) }

// closeFile closes a file, if there is one, and forgets it.
func closeFile(held *vfs.File) error {
	file := *held
	*held = nil
	if file == nil {
		return nil
	}
	return file.Close()
}
