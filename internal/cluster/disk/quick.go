package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/lanternhold/lanternhold/internal/yield"
)

// A quick file is an S2 stream, whose blocks have checksums, and then the length of its contents
// with a checksum of its own. It takes a quarter of a packed file's time to write, for a seventh more disk.

const (
	// quickBlockBytes is what yield.Turn.Compress passes on at once.
	quickBlockBytes   = 64 << 10
	quickTrailerBytes = 8 + 4
	// quickFirstByte opens an S2 stream, and no zstd frame.
	quickFirstByte = 0xff
)

// ErrNotQuick says that a file is in another format.
var ErrNotQuick = errors.New("not a quick file")

var quickWriters = sync.Pool{New: func() any {
	return s2.NewWriter(nil, s2.WriterConcurrency(1), s2.WriterBlockSize(quickBlockBytes))
}}

func quickTrailer(length uint64) []byte {
	trailer := binary.LittleEndian.AppendUint64(nil, length)
	return binary.LittleEndian.AppendUint32(trailer, crc32.ChecksumIEEE(trailer))
}

type countingWriter struct {
	to    io.Writer
	bytes uint64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.bytes += uint64(len(data))
	return w.to.Write(data)
}

// WriteQuick replaces a file with what write gives. It is background work, as Pack is.
func WriteQuick(fs vfs.FS, path string, write func(io.Writer) error) error {
	return WriteQuickNow(fs, path, func(w io.Writer) error { return yield.Stream(yield.Compressing).Compress(w, write) })
}

// WriteQuickNow is WriteQuick for a file that requests wait for.
func WriteQuickNow(fs vfs.FS, path string, write func(io.Writer) error) error {
	return Replace(fs, path, func(file io.Writer) error {
		encoder, _ := quickWriters.Get().(*s2.Writer)
		encoder.Reset(file)
		defer func() {
			encoder.Reset(nil)
			quickWriters.Put(encoder)
		}()
		contents := &countingWriter{to: encoder}
		if err := write(contents); err != nil {
			return err
		}
		if err := encoder.Close(); err != nil {
			return err
		}
		_, err := file.Write(quickTrailer(contents.bytes))
		return err
	})
}

// StreamQuick has use read the contents of a file that WriteQuick wrote, whose bytes have each passed a checksum. What use
// leaves is read too. If any of it is damaged or cannot be read, that error takes the place of use's, which it may have caused.
func StreamQuick(fs vfs.FS, path string, use func(contents io.Reader, length int) error) error {
	return withQuick(fs, path, func(contents *measuredReader, _ *io.SectionReader) (outcome, damage error) {
		outcome = use(contents, contents.left)
		_, damage = io.Copy(io.Discard, contents)
		return outcome, damage
	})
}

// LendQuick is StreamQuick that also gives use the file as it lies, to pass on to someone who will check it.
// So what use leaves of the contents is read only if it fails.
func LendQuick(fs vfs.FS, path string, use func(contents io.Reader, length int, file *io.SectionReader) error) error {
	return withQuick(fs, path, func(contents *measuredReader, file *io.SectionReader) (outcome, damage error) {
		if outcome = use(contents, contents.left, file); outcome != nil {
			damage = Skim(contents)
		}
		return outcome, damage
	})
}

// CheckQuick reads a file that WriteQuick wrote, of so many bytes, from a stream. It lets begin read the first of its contents.
func CheckQuick(file io.Reader, bytes int, begin func(contents io.Reader) error) error {
	contents := &io.LimitedReader{R: quickContents(io.LimitReader(file, int64(bytes-quickTrailerBytes))), N: math.MaxInt64}
	if err := begin(contents); err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, contents); err != nil {
		return err
	}
	var trailer [quickTrailerBytes]byte
	if _, err := io.ReadFull(file, trailer[:]); err != nil {
		return cutShort(err)
	}
	if [quickTrailerBytes]byte(quickTrailer(uint64(math.MaxInt64-contents.N))) != trailer {
		return ErrChecksum
	}
	return nil
}

// Skim reads to the end as background work.
func Skim(r io.Reader) (err error) {
	turn, block := yield.Stream(yield.Compressing), make([]byte, quickBlockBytes)
	turn.Begin()
	defer turn.End()
	for ; err == nil; turn.Pause() {
		_, err = r.Read(block)
	}
	if err == io.EOF { // one that is wrapped is no sound end
		return nil
	}
	return err
}

func withQuick(fs vfs.FS, path string, use func(*measuredReader, *io.SectionReader) (outcome, damage error)) error {
	file, err := Rereading(fs, nil).Open(path)
	if err != nil {
		return Classify(err)
	}
	var outcome error
	contents, size, err := openQuick(file)
	if err == nil {
		outcome, err = use(contents, io.NewSectionReader(file, 0, size))
	}
	if err = errors.Join(Classify(err), file.Close()); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return outcome
}

// measuredReader fails unless its source has exactly so many bytes left, and then keeps failing.
type measuredReader struct {
	from io.Reader
	left int
	err  error
}

func (r *measuredReader) Read(p []byte) (n int, _ error) {
	if r.err != nil {
		return 0, r.err
	}
	n, r.err = r.from.Read(p)
	if r.left -= n; r.left > 0 {
		r.err = cutShort(r.err)
		return n, r.err
	}
	// The last bytes are given only once the end has been seen, so whoever has read them all has the whole.
	var extra int64
	if r.err == nil {
		extra, r.err = io.Copy(io.Discard, r.from)
	}
	switch {
	case r.left < 0 || extra > 0:
		r.err = ErrChecksum
	case r.err == nil || errors.Is(r.err, io.EOF):
		r.err = io.EOF
		return n, r.err
	}
	return 0, r.err
}

func openQuick(file vfs.File) (_ *measuredReader, fileBytes int64, _ error) {
	var first [1]byte
	if _, err := file.ReadAt(first[:], 0); err != nil {
		return nil, 0, err
	}
	if first[0] != quickFirstByte {
		return nil, 0, ErrNotQuick
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, err
	}
	var trailer [quickTrailerBytes]byte
	streamBytes := max(0, info.Size()-quickTrailerBytes)
	if _, err := io.ReadFull(io.NewSectionReader(file, streamBytes, quickTrailerBytes), trailer[:]); err != nil {
		return nil, 0, err
	}
	length := binary.LittleEndian.Uint64(trailer[:])
	if [quickTrailerBytes]byte(quickTrailer(length)) != trailer {
		return nil, 0, ErrChecksum
	}
	return &measuredReader{from: quickContents(io.NewSectionReader(file, 0, streamBytes)), left: int(length)}, info.Size(), nil
}

func quickContents(stream io.Reader) io.Reader {
	packed := &packedReader{from: stream}
	return &contentReader{s2.NewReader(packed, s2.ReaderMaxBlockSize(quickBlockBytes)), packed}
}
