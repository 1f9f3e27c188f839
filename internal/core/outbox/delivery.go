package outbox

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Cursor is the Seq of the last batch that a member shard has applied.
type Cursor struct {
	Destination fsm.Group
	Seq         uint64
}

// Code implements codec.Value.
func (cu *Cursor) Code(c *codec.Coder) {
	codec.Uint(c, &cu.Destination)
	codec.Uint(c, &cu.Seq)
}

// Delivery is a batch and the member shard that it is for.
type Delivery struct {
	Destination fsm.Group
	Batch       Batch
	// SpilledAfter is how many batches are known to follow a spilled one, or one with a Row, in the archive, or to follow any other
	// in memory. Only those may be fetched without another Cut, since a restored archive can hold later ones from the history that was lost.
	SpilledAfter uint64
}

// Code implements codec.Value.
func (d *Delivery) Code(c *codec.Coder) {
	const runFlag = 1 << 31 // above every group
	destination := d.Destination
	if d.SpilledAfter > 0 {
		destination |= runFlag
	}
	if codec.Uint(c, &destination); destination&runFlag != 0 {
		codec.Uint(c, &d.SpilledAfter)
	}
	if c.Decoding() {
		d.Destination = destination &^ runFlag
	}
	d.Batch.Code(c)
}
