package transfer

import (
	"bytes"
	"io"
	"iter"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/datadir"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/yield"
)

// The transfer of a snapshot goes:
//
//	sender:   the request
//	receiver: its archive's mark
//	sender:   packed, the archive after that mark and then the snapshot; its status
//	receiver: its new mark, once both are durable; its status
//
// From feature level 6 on the snapshot's file goes first, as it lies on the sender's disk. Neither side then packs it, or holds it in memory:
//
//	sender:   the request
//	receiver: an empty record, if it will take the file
//	sender:   the file
//	receiver: its archive's mark, once it has checked the file; and so on as above, with an empty snapshot

type mark uint64

func (m *mark) Code(c *codec.Coder) { codec.Uint(c, m) }

// largeSnapshotBytes is chosen. From there on packing takes seconds of a leader's time, and is done lightly.
const largeSnapshotBytes = 32 << 20

// SendSnapshot returns nil once the receiver has the snapshot, of so many bytes, and the history behind it.
func (c *Conn) SendSnapshot(history *archive.Group, snapshot io.Reader, length int) error {
	var theirs mark
	if err := ReadValue(c, &theirs); err != nil {
		return err
	}
	if err := c.end(c.request.pack(c, length, func(w io.Writer) error {
		if err := history.Export(w, archive.Since(uint64(theirs))); err != nil {
			return err
		}
		return disk.CopyRecord(w, snapshot, length)
	})); err != nil {
		return err
	}
	if err := ReadValue(c, &theirs); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, c)
	return err
}

// ReceiveSnapshot adds to the history, and then has keep make that and the snapshot durable.
func (c *Conn) ReceiveSnapshot(history *archive.Group, keep func(pieces iter.Seq[[]byte]) error) error {
	ours := mark(history.Mark())
	if err := disk.WriteRecord(c, codec.Encode(&ours)); err != nil {
		return err
	}
	var pieces [][]byte
	if err := c.unpackInLane(func(r io.Reader) (err error) {
		if err = history.Import(r, uint64(ours)); err == nil {
			pieces, err = disk.ReadRecordInPieces(r, datadir.SnapshotBytesMax)
		}
		return err
	}); err != nil {
		return err
	}
	if err := keep(slices.Values(pieces)); err != nil {
		return err
	}
	ours = mark(history.Mark())
	return disk.WriteRecord(c, codec.Encode(&ours))
}

// SendSnapshotFile is SendSnapshot from feature level 6 on.
func (c *Conn) SendSnapshotFile(history *archive.Group, file *io.SectionReader) error {
	if err := ReadValue(c, new(codec.Empty)); err != nil {
		return err
	}
	if err := disk.CopyRecord(yield.Spaced(c), file, int(file.Size())); err != nil {
		return err
	}
	return c.SendSnapshot(history, bytes.NewReader(nil), 0)
}

// ReceiveSnapshotFile has stage store and check a file of so many bytes. It then adds to the history, and has keep make both durable.
func (c *Conn) ReceiveSnapshotFile(history *archive.Group, stage func(file io.Reader, bytes int) error, keep func() error) error {
	if err := disk.WriteRecord(c, nil); err != nil {
		return err
	}
	bytes, err := disk.ReadRecordLength(c, nil, datadir.SnapshotBytesMax)
	if err == nil {
		err = stage(c, bytes)
	}
	if err != nil {
		return err
	}
	return c.ReceiveSnapshot(history, func(iter.Seq[[]byte]) error { return keep() })
}

// WriteHistory answers a request for History. The directory deletes on request, and not
// by age, so its answer fails if it has deleted anything since the index.
func WriteHistory(w io.Writer, request *Request, history *archive.Group) error {
	span := archive.Span{Through: request.Index, Exact: request.Group == fsm.Directory}
	if len(request.Note) > 0 {
		span.Exact = false
		if err := codec.Decode(request.Note, (*mark)(&span.After)); err != nil {
			return err
		}
	}
	return request.pack(w, 0, func(w io.Writer) error { return history.Export(w, span) })
}

// HistoryBetween is the request of a reader that also takes the log from there on, so that later deletions cost it nothing.
func HistoryBetween(group fsm.Group, after, through uint64) Request {
	return Request{Purpose: History, Group: group, Index: through, Note: codec.Encode((*mark)(&after))}
}

// WholeHistory is the request whose answer FillHistory takes.
func WholeHistory(group fsm.Group) Request {
	return Request{Purpose: History, Group: group, Index: math.MaxUint64}
}

// FillHistory closes the gap in a group's history.
func (c *Conn) FillHistory(store *datadir.Store, group fsm.Group) error {
	return c.unpackInLane(func(r io.Reader) error { return store.FillHistory(group, r) })
}

// unpackInLane is unpack as background work.
func (c *Conn) unpackInLane(read func(io.Reader) error) error {
	turn := yield.Stream(yield.Compressing)
	defer turn.End()
	return c.request.unpack(turn.Between(c), read)
}
