package link

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// Batch is the messages that a peer wrote at once.
type Batch struct {
	Messages [][]byte
	data     []byte
}

// batches are reused, since they would be an eighth of a busy node's garbage.
var batches = sync.Pool{New: func() any { return new(Batch) }}

// Bytes returns the batch's size.
func (b *Batch) Bytes() int { return len(b.data) }

// Release lets a later batch overwrite the messages.
func (b *Batch) Release() {
	if cap(b.data) <= keptBytesMax {
		clear(b.Messages)
		batches.Put(b)
	}
}

func readBatch(r io.Reader) (*Batch, error) {
	var length [lengthBytes]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(length[:]))
	if size > batchBytesMax {
		return nil, fmt.Errorf("a batch of %d bytes is over the limit", size)
	}
	b, _ := batches.Get().(*Batch)
	b.Messages, b.data = b.Messages[:0], slices.Grow(b.data[:0], size)[:size]
	if _, err := io.ReadFull(r, b.data); err != nil {
		return nil, err
	}
	c := codec.Decoder(b.data)
	for len(c.Buffer()) > 0 {
		var message []byte
		codec.Borrowed(&c, &message)
		if len(message) == 0 {
			c.Fail("empty message")
		}
		b.Messages = append(b.Messages, message)
	}
	return b, c.Err()
}
