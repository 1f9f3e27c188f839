package transfer

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A receiver stores history page by page, long before the checksum at the end of the packed stream. So
// what is packed goes in records that each end with a CRC-32C, and none is passed on before that is checked.
// Such a stream is packed with S2, since zstd took most of a busy sender's time.

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// At returns the request as a node of some feature level sends it. A backup's history is passed on packed, and has its own checks.
func (r *Request) At(level model.Level) Request {
	sent := *r
	stored := r.Purpose == Snapshot || r.Purpose == SnapshotFile || r.Purpose == History && r.Index == WholeHistory(r.Group).Index
	sent.checked = stored && level.Follows(model.HistoryIsCheckedInParts)
	return sent
}

// pack writes history, and then a snapshot of so many bytes.
func (r *Request) pack(w io.Writer, snapshotBytes int, write func(io.Writer) error) error {
	switch {
	case r.checked:
		return disk.PackQuickly(w, func(w io.Writer) error { return write(&checkedWriter{to: w}) })
	case snapshotBytes >= largeSnapshotBytes:
		return disk.PackLightly(w, write)
	}
	return disk.Pack(w, write)
}

func (r *Request) unpack(packed io.Reader, read func(io.Reader) error) error {
	if r.checked {
		return disk.UnpackQuickly(packed, func(r io.Reader) error { return read(&checkedReader{from: r}) })
	}
	return disk.Unpack(packed, read)
}

type checkedWriter struct {
	to     io.Writer
	record []byte
}

func (w *checkedWriter) Write(p []byte) (written int, _ error) {
	for part := range slices.Chunk(p, chunkBytesMax) {
		w.record = binary.LittleEndian.AppendUint32(append(w.record[:0], part...), crc32.Checksum(part, castagnoli))
		if err := disk.WriteRecord(w.to, w.record); err != nil {
			return written, err
		}
		written += len(part)
	}
	return written, nil
}

// checkedReader has no end. Its user knows where the contents do.
type checkedReader struct {
	from   io.Reader
	record []byte
	unread bytes.Reader
}

func (r *checkedReader) Read(p []byte) (_ int, err error) {
	for r.unread.Len() == 0 {
		if r.record, err = disk.ReadRecord(r.from, r.record, chunkBytesMax+crc32.Size); err != nil {
			return 0, err
		}
		end := len(r.record) - crc32.Size
		if end < 0 || crc32.Checksum(r.record[:end], castagnoli) != binary.LittleEndian.Uint32(r.record[end:]) {
			return 0, disk.ErrChecksum
		}
		r.unread.Reset(r.record[:end])
	}
	return r.unread.Read(p)
}
