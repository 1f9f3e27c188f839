package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
)

// The frames alone cannot tell a log whose end is damaged or cut off from one whose last write was torn,
// since a crash can leave the same bytes. So a frame counts as written only once a second sync has put
// its counter in another file, the watermark. A log that ends below its watermark is damaged.
//
// The file has two slots on pages of their own, which are written in turn, so a torn write spoils only one.
// A slot is a counter and its CRC-32C. A build that does not know the file leaves it too low, which is harmless.
const (
	watermarkName  = "watermark"
	counterBytes   = 8
	slotBytes      = counterBytes + sumBytes
	watermarkBytes = pageBytes + slotBytes
)

func (s *segments) watermarkPath() string { return s.files.PathJoin(s.dir, watermarkName) }

func (s *segments) slot(counter uint64) []byte {
	slot := binary.LittleEndian.AppendUint64(make([]byte, 0, slotBytes), counter)
	return binary.LittleEndian.AppendUint32(slot, crc32.Update(s.seed, castagnoli, slot))
}

// resetWatermark makes the file anew, at the last frame, which must be synced.
func (s *segments) resetWatermark() error {
	if err := closeFile(&s.watermark); err != nil {
		return err
	}
	contents := make([]byte, watermarkBytes)
	copy(contents, s.slot(s.last.Counter))
	copy(contents[pageBytes:], contents[:slotBytes])
	err := disk.Replace(s.files, s.watermarkPath(), func(w io.Writer) error {
		_, err := w.Write(contents)
		return err
	})
	if err == nil {
		s.watermark, err = s.files.OpenReadWrite(s.watermarkPath(), vfs.WriteCategoryUnspecified)
	}
	return err
}

// raiseWatermark follows each frame's sync. It writes in place, so it needs no free space.
func (s *segments) raiseWatermark() error {
	if _, err := s.watermark.WriteAt(s.slot(s.last.Counter), int64(s.last.Counter%2*pageBytes)); err != nil {
		return err
	}
	return s.watermark.SyncData()
}

// checkEnd reports a log that has lost its end. Rest is what follows its last whole frame.
func (s *segments) checkEnd(rest []byte) error {
	synced, sound, err := s.readWatermark()
	switch {
	case errors.Is(err, fs.ErrNotExist): // Release 79328b7 kept none, so only an odd size shows a cut.
		if s.prepared%sectorBytes != 0 && mayRunPast(rest, s.last.Counter+1) {
			return disk.Damaged("%s is cut short, at %d bytes", s.path(s.current()), s.prepared)
		}
	case err != nil:
		return err
	case synced > s.last.Counter:
		return disk.Damaged("the log in %s ends at frame %d, and was synced up to frame %d", s.dir, s.last.Counter, synced)
	// A spoilt slot may have been the later one. If a crash tore it, then its frame had been synced.
	case sound == 0, sound == 1 && synced == s.last.Counter:
		return disk.Damaged("%s fails its checksum, so nothing shows that the log has its last write", s.watermarkPath())
	}
	return nil
}

// readWatermark returns the highest counter in a sound slot, and how many are sound.
func (s *segments) readWatermark() (synced uint64, sound int, err error) {
	contents, err := readAll(s.files, s.watermarkPath(), nil)
	if err != nil {
		return 0, 0, err
	}
	for at := 0; at+slotBytes <= len(contents); at += pageBytes {
		if counter := binary.LittleEndian.Uint64(contents[at:]); bytes.HasPrefix(contents[at:], s.slot(counter)) {
			synced = max(synced, counter)
			sound++
		}
	}
	return synced, sound, nil
}
