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

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// At returns the request as a node of some feature level sends it. A backup's history is passed on packed, and has its own checks.
func (r *Request) At(level model.Level) Request {
	sent := *r
	stored := r.Purpose == Snapshot || r.Purpose == SnapshotFile || r.Purpose == History && r.Index == WholeHistory(r.Group).Index
	sent.checked = stored && level.Follows(model.HistoryIsCheckedInParts)
	return sent
}

func (r *Request) writerTo(packer io.Writer) io.Writer {
	if r.checked {
		return &checkedWriter{to: packer}
	}
	return packer
}

func (r *Request) readerOf(unpacked io.Reader) io.Reader {
	if r.checked {
		return &checkedReader{from: unpacked}
	}
	return unpacked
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
