package trace

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"

	"github.com/klauspost/compress/gzip"
)

const gzipSuffix = ".gz"

// File is an open trace, or any other text that may be compressed.
type File struct {
	io.Reader
	file      *os.File
	sizeBytes int64
	readBytes atomic.Int64
}

// Open opens a path for reading, or standard input for "-". A name that ends in
// .gz is decompressed.
func Open(path string) (*File, error) {
	f := &File{file: os.Stdin}
	if path != "-" {
		var err error
		if f.file, err = os.Open(path); err != nil {
			return nil, err
		}
	}
	if info, err := f.file.Stat(); err == nil {
		f.sizeBytes = info.Size()
	}
	f.Reader = bufio.NewReaderSize(counted{f}, blockBytes)
	if strings.HasSuffix(strings.ToLower(path), gzipSuffix) {
		var err error
		if f.Reader, err = gzip.NewReader(f.Reader); err != nil {
			return nil, errors.Join(fmt.Errorf("%s is not a gzip file: %w", path, err), f.Close())
		}
	}
	return f, nil
}

// Fraction returns how much of the file has been read, or 0 if its size is
// unknown. It may be called while another goroutine reads.
func (f *File) Fraction() float64 {
	if f.sizeBytes == 0 {
		return 0
	}
	return float64(f.readBytes.Load()) / float64(f.sizeBytes)
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

type counted struct{ f *File }

func (c counted) Read(p []byte) (int, error) {
	n, err := c.f.file.Read(p)
	c.f.readBytes.Add(int64(n))
	return n, err
}

// Writer writes a trace. Its first error sticks, and Close returns it.
type Writer struct {
	buffered *bufio.Writer
	closers  []io.Closer
}

// Create makes a trace file, or writes to standard output for "-". A name that
// ends in .gz is compressed.
func Create(path string) (*Writer, error) {
	if path == "-" {
		return NewWriter(os.Stdout), nil
	}
	file, err := createPrivate(path)
	if err != nil {
		return nil, err
	}
	w := NewWriter(file)
	if strings.HasSuffix(path, gzipSuffix) {
		zipped := gzip.NewWriter(file)
		w.buffered.Reset(zipped)
		w.closers = append(w.closers, zipped)
	}
	w.closers = append(w.closers, file)
	return w, nil
}

// createPrivate makes or empties a file that only its owner can read, since a trace holds addresses and passkeys.
func createPrivate(path string) (*os.File, error) {
	const ownerOnly = 0o600
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		if err := os.Chmod(path, ownerOnly); err != nil {
			return nil, err
		}
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, ownerOnly)
}

// NewWriter returns a Writer to w, which it does not close.
func NewWriter(w io.Writer) *Writer {
	return &Writer{buffered: bufio.NewWriterSize(w, blockBytes)}
}

// Write adds a line.
func (w *Writer) Write(line *Line) {
	_, _ = w.buffered.Write(Append(w.buffered.AvailableBuffer(), line)) // Close reports it
}

// Close flushes the trace.
func (w *Writer) Close() error {
	err := w.buffered.Flush()
	for _, closer := range w.closers {
		err = errors.Join(err, closer.Close())
	}
	return err
}
