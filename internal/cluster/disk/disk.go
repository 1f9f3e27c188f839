// Package disk holds what every stored format shares: the mark of damage,
// atomic replacement, and one checksummed, compressed container.
package disk

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/lanternhold/lanternhold/internal/core/machine"
	"github.com/lanternhold/lanternhold/internal/yield"
)

// ErrDamaged marks stored bytes that are not what was written. Trying again
// does not help: the data must be rebuilt from another copy.
var ErrDamaged = machine.ErrDamaged

// TempSuffix ends the name of a file that is not finished, and may be deleted.
const TempSuffix = ".tmp"

const (
	// writeBackBytes is how much a large write leaves dirty at once. A big
	// backlog would hold up the Raft log's syncs on the same device.
	writeBackBytes = 1 << 20
	windowBytes    = 1 << 20 // bounds the memory of compressing and expanding
)

// Damaged returns an error that matches ErrDamaged.
func Damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// Replace writes a file durably. After a crash the path holds all of the new
// contents or is as it was.
func Replace(fs vfs.FS, path string, write func(io.Writer) error) error {
	temp := path + TempSuffix
	file, err := fs.Create(temp, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writeBackBytes})
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fs.Rename(temp, path)
	}
	if err != nil {
		_ = fs.Remove(temp) // gives the room back if the disk is full
		return err
	}
	return SyncDir(fs, fs.PathDir(path))
}

// MakeDir durably makes a private directory, if it is missing.
func MakeDir(fs vfs.FS, path string) error {
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(path))
}

// SyncDir makes a directory's list of names durable.
func SyncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// encoders are reused, since each holds megabytes.
var encoders = sync.Pool{New: func() any {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), // it refuses only bad options
		zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(windowBytes), zstd.WithEncoderCRC(true))
	return encoder
}}

// Pack writes one zstd frame, which ends with a checksum of its contents. It is
// background work, and gives way to the rest.
func Pack(w io.Writer, write func(io.Writer) error) error {
	encoder, _ := encoders.Get().(*zstd.Encoder)
	encoder.Reset(w)
	defer func() {
		encoder.Reset(nil)
		encoders.Put(encoder)
	}()
	if err := write(yield.Writer(encoder)); err != nil {
		return err
	}
	return encoder.Close()
}

// Unpack gives read the contents of what Pack wrote, and then requires the end
// of r. What read saw can be trusted only once Unpack has returned nil. A
// failure to expand matches ErrDamaged.
func Unpack(r io.Reader, read func(io.Reader) error) error {
	decoder, err := zstd.NewReader(r, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowBytes))
	if err != nil {
		return err
	}
	defer decoder.Close()
	contents := damageMarker{decoder}
	if err := read(contents); err != nil {
		return err
	}
	extra, err := io.Copy(io.Discard, contents)
	if err == nil && extra > 0 {
		err = Damaged("%d bytes after the end", extra)
	}
	return err
}

type damageMarker struct{ io.Reader }

func (m damageMarker) Read(p []byte) (int, error) {
	n, err := m.Reader.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return n, err
}
