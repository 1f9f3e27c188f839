package cut

import (
	"bufio"
	"errors"
	"io"
	"math"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// recordBytesMax bounds nothing, since this process has written the records.
const recordBytesMax = math.MaxInt64

// Sealed keeps on disk every batch that passes through one outbox while its log is replayed. The outbox
// drops a batch once the old cluster's member shard had it, but the copy of that shard may end earlier.
type Sealed struct {
	spool        *disk.Spool
	destinations []fsm.Group
	last         []uint64
	encoded      []byte
}

// NewSealed takes an empty spool, which stays its caller's to reset.
func NewSealed(layout fsm.Layout, spool *disk.Spool) *Sealed {
	return &Sealed{spool: spool, destinations: layout.MemberGroups(), last: make([]uint64, layout.MemberShards)}
}

// Note takes the batches that are new since the last call. Its work does not grow with those that wait.
func (s *Sealed) Note(box *outbox.Outbox) {
	for i, destination := range s.destinations {
		var batches []outbox.Batch
		batches, s.last[i] = box.SealedAfter(outbox.Cursor{Destination: destination, Seq: s.last[i]})
		for j := range batches {
			s.encoded = codec.Append(s.encoded[:0], &outbox.Cursor{Destination: destination, Seq: batches[j].Seq})
			s.encoded = codec.Append(s.encoded, &batches[j])
			_ = disk.WriteRecord(s.spool, s.encoded) // a spool never fails
		}
	}
}

// Last returns the Seq of the last batch that was sealed for a destination.
func (s *Sealed) Last(destination fsm.Group) uint64 { return s.last[destination.Index()] }

// After returns, for each member shard, the batches past its cursor.
func (s *Sealed) After(cursor func(destination fsm.Group) uint64) ([][]outbox.Batch, error) {
	owed := make([][]outbox.Batch, len(s.destinations))
	var record []byte
	for r := bufio.NewReader(s.spool.Reader()); ; {
		_, err := r.Peek(1)
		if errors.Is(err, io.EOF) {
			return owed, nil
		}
		if record, err = disk.ReadRecord(r, record, recordBytesMax); err != nil {
			return nil, err
		}
		var place outbox.Cursor
		c := codec.Decoder(record)
		if place.Code(&c); place.Seq <= cursor(place.Destination) {
			continue
		}
		var batch outbox.Batch
		if err := codec.Decode(c.Buffer(), &batch); err != nil {
			return nil, err
		}
		batches := &owed[place.Destination.Index()]
		if n := len(*batches); n > 0 && batch.Spilled() && (*batches)[n-1].Spilled() {
			*batches = (*batches)[:n-1] // one stands for the whole run
		}
		*batches = append(*batches, batch)
	}
}
