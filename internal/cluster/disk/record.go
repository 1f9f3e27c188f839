package disk

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// growBytes is the most that ReadRecord allocates on the word of a length alone.
const growBytes = 64 << 20

var errCutShort = fmt.Errorf("cut short: %w", io.ErrUnexpectedEOF)

// WriteRecord writes a byte string after its length.
func WriteRecord(w io.Writer, record []byte) error {
	if _, err := w.Write(binary.LittleEndian.AppendUint64(nil, uint64(len(record)))); err != nil {
		return err
	}
	_, err := w.Write(record)
	return err
}

// CopyRecord is WriteRecord of so many bytes from r.
func CopyRecord(w io.Writer, r io.Reader, length int) error {
	if _, err := w.Write(binary.LittleEndian.AppendUint64(nil, uint64(length))); err != nil {
		return err
	}
	buffer := make([]byte, min(length, copyBytesMax))
	for ; length > 0; length -= len(buffer) {
		buffer = buffer[:min(length, len(buffer))]
		if _, err := io.ReadFull(r, buffer); err != nil {
			return cutShort(err)
		}
		if _, err := w.Write(buffer); err != nil {
			return err
		}
	}
	return nil
}

// ReadRecordLength reads what WriteRecord wrote before the byte string. It uses buffer if that has room.
func ReadRecordLength(r io.Reader, buffer []byte, bytesMax uint64) (int, error) {
	buffer = slices.Grow(buffer[:0], 8)[:8]
	if _, err := io.ReadFull(r, buffer); err != nil {
		return 0, cutShort(err)
	}
	size := binary.LittleEndian.Uint64(buffer)
	if size > bytesMax {
		return 0, fmt.Errorf("a record of %d bytes is over the limit of %d", size, bytesMax)
	}
	return int(size), nil
}

// ReadRecord reads what WriteRecord wrote, into buffer if that has room.
func ReadRecord(r io.Reader, buffer []byte, bytesMax uint64) ([]byte, error) {
	record := slices.Grow(buffer[:0], 8)
	size, err := ReadRecordLength(r, record, bytesMax)
	if err != nil {
		return nil, err
	}
	for record = record[:0]; len(record) < size; {
		have := len(record)
		more := min(size-have, max(3*have, growBytes))
		record = slices.Grow(record, more)[:have+more]
		if _, err := io.ReadFull(r, record[have:]); err != nil {
			return nil, cutShort(err)
		}
	}
	return record, nil
}

// ReadRecordInPieces is ReadRecord for hundreds of megabytes. Growing one buffer to that size cannot be
// interrupted, and a collection that begins meanwhile stops the whole process until it is done.
func ReadRecordInPieces(r io.Reader, bytesMax uint64) (pieces [][]byte, _ error) {
	left, err := ReadRecordLength(r, nil, bytesMax)
	for err == nil && left > 0 {
		piece := make([]byte, min(left, chunkBytes))
		_, err = io.ReadFull(r, piece)
		pieces, left = append(pieces, piece), left-len(piece)
	}
	if err != nil {
		return nil, cutShort(err)
	}
	return pieces, nil
}

func cutShort(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errCutShort
	}
	return err
}

// WritePacked replaces a file with what write gives, packed.
func WritePacked(fs vfs.FS, path string, write func(io.Writer) error) error {
	return Replace(fs, path, func(file io.Writer) error { return Pack(file, write) })
}

// ReadPacked is Unpack for a file that WritePacked wrote. If read fails, the file is
// damaged only if it also fails its checksum.
func ReadPacked(fs vfs.FS, path string, read func(io.Reader) error) error {
	fs = Rereading(fs, nil)
	err := unpackFile(fs, path, read)
	if err == nil || errors.Is(err, ErrDamaged) {
		return err
	}
	checkErr := unpackFile(fs, path, func(r io.Reader) error {
		_, err := io.Copy(io.Discard, r)
		return err
	})
	return cmp.Or(Classify(checkErr), err)
}

func unpackFile(fs vfs.FS, path string, read func(io.Reader) error) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	if err = errors.Join(Unpack(file, read), file.Close()); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// WriteFile replaces a file with one record, packed.
func WriteFile(fs vfs.FS, path string, record []byte) error {
	return WritePacked(fs, path, func(w io.Writer) error { return WriteRecord(w, record) })
}

// ReadFile returns the record of a file that WriteFile wrote.
func ReadFile(fs vfs.FS, path string, bytesMax uint64) (record []byte, err error) {
	err = ReadPacked(fs, path, func(r io.Reader) (err error) {
		record, err = ReadRecord(r, nil, bytesMax)
		return err
	})
	return record, err
}
