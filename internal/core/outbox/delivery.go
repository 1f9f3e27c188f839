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
}

// Code implements codec.Value.
func (d *Delivery) Code(c *codec.Coder) {
	codec.Uint(c, &d.Destination)
	d.Batch.Code(c)
}
