package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// ErrDamaged marks bytes on this node's disk that are no longer what was written.
// Trying again does not help: that part must be rebuilt from another copy.
var ErrDamaged = fsm.ErrDamaged

// ErrChecksum marks packed bytes that fail their checksum, wherever they came from.
var ErrChecksum = errors.New("the checksum fails")

// readAttempts is how often a read must fail before its error counts as lasting.
const readAttempts = 3

// Damaged returns an error that matches ErrDamaged.
func Damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// Classify decides what a failure to read a stored file means. A file that fails its
// checksum, ends early or is missing is damaged, as is one that Rereading gave up on.
// Anything else, such as an unknown format or a lack of permission, is returned as it
// is: the bytes may be sound, so the node must stop and leave them alone.
func Classify(err error) error {
	wrong := errors.Is(err, ErrChecksum) || pebble.IsCorruptionError(err)
	lost := errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
	if (wrong || lost) && !errors.Is(err, ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// IsFull reports whether a write failed for lack of space or quota.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Rereading returns a file system that repeats a read which the device fails. If the
// error lasts, it matches ErrDamaged, and is also passed to report unless that is nil.
func Rereading(files vfs.FS, report func(error)) vfs.FS { return &rereadingFS{files, report} }

type rereadingFS struct {
	vfs.FS
	report func(error)
}

// deviceError includes EBADMSG, which is how ext4 and XFS report a checksum of their own.
func deviceError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

func (f *rereadingFS) repeat(read func() error) (err error) {
	for range readAttempts {
		err = read()
		if !deviceError(err) {
			return err
		}
	}
	err = fmt.Errorf("%w: %w", ErrDamaged, err)
	if f.report != nil {
		f.report(err)
	}
	return err
}

func (f *rereadingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	var file vfs.File
	err := f.repeat(func() (err error) {
		file, err = f.FS.Open(name, options...)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &rereadingFile{file, f}, nil
}

func (f *rereadingFS) Unwrap() vfs.FS { return f.FS }

type rereadingFile struct {
	vfs.File
	files *rereadingFS
}

func (f *rereadingFile) Read(p []byte) (n int, err error) {
	err = f.files.repeat(func() error {
		more, err := f.File.Read(p[n:])
		n += more
		return err
	})
	return n, err
}

func (f *rereadingFile) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.files.repeat(func() (err error) {
		n, err = f.File.ReadAt(p, offset)
		return err
	})
	return n, err
}
