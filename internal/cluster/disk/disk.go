package disk

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/lanternhold/lanternhold/internal/yield"
)

// TempSuffix ends the name of a file that is not finished, and may be deleted.
const TempSuffix = ".tmp"

const (
	// writeBackBytes is how much a large write leaves dirty at once. A big
	// backlog would hold up the Raft log's syncs on the same device.
	writeBackBytes = 1 << 20
	// copyBytesMax is what passes through a buffer at once. Linux takes a third less time to write whole chunks of it than uneven ones.
	copyBytesMax = 256 << 10
	windowBytes  = 1 << 20 // bounds the memory of compressing and expanding
)

// Replace writes a file durably. After a crash the path holds all of the new
// contents or is as it was.
func Replace(fs vfs.FS, path string, write func(io.Writer) error) error {
	temp := path + TempSuffix
	file, err := fs.Create(temp, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writeBackBytes})
	chunked := &chunkedWriter{file: file}
	if err = write(chunked); err == nil {
		err = chunked.flush()
	}
	if err == nil {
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

// chunkedWriter makes an io.Writer of a vfs.File, which may modify what it is given. After a failure it keeps failing.
type chunkedWriter struct {
	file  vfs.File
	chunk []byte
	err   error
}

func (w *chunkedWriter) Write(p []byte) (written int, _ error) {
	for written < len(p) && w.err == nil {
		part := p[written:min(len(p), written+copyBytesMax-len(w.chunk))]
		if w.chunk = append(w.chunk, part...); len(w.chunk) == copyBytesMax && w.flush() != nil {
			break
		}
		written += len(part)
	}
	return written, w.err
}

func (w *chunkedWriter) flush() error {
	if w.err == nil && len(w.chunk) > 0 {
		_, w.err = w.file.Write(w.chunk)
		w.chunk = w.chunk[:0]
	}
	return w.err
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

// The encoders are reused, since each holds megabytes.
var thoroughEncoders, lightEncoders = newEncoders(false), newEncoders(true)

func newEncoders(light bool) *sync.Pool {
	return &sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), // it refuses only bad options
			zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(windowBytes), zstd.WithEncoderCRC(true), zstd.WithNoEntropyCompression(light))
		return encoder
	}}
}

// Pack writes one zstd frame, which ends with a checksum of its contents. It is
// background work, and gives way to the rest.
func Pack(w io.Writer, write func(io.Writer) error) error { return pack(thoroughEncoders, w, write) }

// PackLightly is Pack without entropy coding. That halves the time for a snapshot, which is mostly hashes.
func PackLightly(w io.Writer, write func(io.Writer) error) error {
	return pack(lightEncoders, w, write)
}

func pack(encoders *sync.Pool, w io.Writer, write func(io.Writer) error) error {
	encoder, _ := encoders.Get().(*zstd.Encoder)
	turn := yield.Stream(yield.Compressing)
	encoder.Reset(turn.Outside(w))
	defer func() {
		encoder.Reset(nil)
		encoders.Put(encoder)
	}()
	if err := turn.Compress(encoder, write); err != nil {
		return err
	}
	return encoder.Close()
}

// Unpack gives read the contents of what Pack wrote, and then requires the end
// of r. What read saw can be trusted only once Unpack has returned nil. A failure
// of r is returned as it is, and a failure to expand matches ErrChecksum.
func Unpack(r io.Reader, read func(io.Reader) error) error {
	packed := &packedReader{from: r}
	decoder, err := zstd.NewReader(packed, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowBytes))
	if err != nil {
		return err
	}
	defer decoder.Close()
	contents := &contentReader{decoder, packed}
	if err := read(contents); err != nil {
		return err
	}
	extra, err := io.Copy(io.Discard, contents)
	if err == nil && extra > 0 {
		err = fmt.Errorf("%d bytes after the end", extra)
	}
	return err
}

// packedReader remembers its source's failure, which the decoder would report as its own.
type packedReader struct {
	from    io.Reader
	begun   bool
	failure error
}

func (r *packedReader) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	r.begun = r.begun || n > 0
	switch {
	case err == nil:
	case !errors.Is(err, io.EOF):
		r.failure = err
	case !r.begun:
		r.failure = errCutShort // zstd takes no bytes for a sound stream
	}
	return n, err
}

type contentReader struct {
	decoder io.Reader
	packed  *packedReader
}

func (r *contentReader) Read(p []byte) (int, error) {
	n, err := r.decoder.Read(p)
	switch {
	case err == nil:
	case r.packed.failure != nil:
		err = r.packed.failure
	case errors.Is(err, io.ErrUnexpectedEOF):
		err = errCutShort
	case !errors.Is(err, io.EOF):
		err = fmt.Errorf("%w: %w", ErrChecksum, err)
	}
	return n, err
}
