package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// growBytes is the most that ReadRecord allocates on the word of a length alone.
const growBytes = 64 << 20

// WriteRecord writes a byte string after its length.
func WriteRecord(w io.Writer, record []byte) error {
	if _, err := w.Write(binary.LittleEndian.AppendUint64(nil, uint64(len(record)))); err != nil {
		return err
	}
	_, err := w.Write(record)
	return err
}

// ReadRecord reads what WriteRecord wrote, into buffer if that has room. A
// record that is cut short or longer than bytesMax matches ErrDamaged.
func ReadRecord(r io.Reader, buffer []byte, bytesMax uint64) ([]byte, error) {
	record := slices.Grow(buffer[:0], 8)[:8]
	if _, err := io.ReadFull(r, record); err != nil {
		return nil, cutShort(err)
	}
	size := binary.LittleEndian.Uint64(record)
	if size > bytesMax {
		return nil, Damaged("a record of %d bytes is over the limit of %d", size, bytesMax)
	}
	for record = record[:0]; len(record) < int(size); {
		have := len(record)
		more := min(int(size)-have, max(3*have, growBytes))
		record = slices.Grow(record, more)[:have+more]
		if _, err := io.ReadFull(r, record[have:]); err != nil {
			return nil, cutShort(err)
		}
	}
	return record, nil
}

func cutShort(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return Damaged("cut short")
	}
	return err
}

// WriteFile replaces a file with the given records, packed.
func WriteFile(fs vfs.FS, path string, records ...[]byte) error {
	return Replace(fs, path, func(file io.Writer) error {
		return Pack(file, func(w io.Writer) error {
			for _, record := range records {
				if err := WriteRecord(w, record); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

// ReadFile returns the records of a file that WriteFile wrote with count of them.
func ReadFile(fs vfs.FS, path string, count int, bytesMax uint64) ([][]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	records := make([][]byte, count)
	err = Unpack(file, func(r io.Reader) (err error) {
		for i := 0; i < count && err == nil; i++ {
			records[i], err = ReadRecord(r, nil, bytesMax)
		}
		return err
	})
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return records, nil
}
