package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// WriterID is a fencing token. An act that names one is made only while that is the directory's, so by
// setting a new one a program shuts out the writes that it, or its predecessor, has given up on.
type WriterID uint64

// Code implements codec.Value.
func (id *WriterID) Code(c *codec.Coder) { codec.Uint(c, id) }

// SetWriter replaces the directory's WriterID.
var SetWriter = action(122, func(d *Directory, _ fsm.Stamp, id *WriterID) error {
	d.log.writer = *id
	return nil
}).since(model.Level5)

// ErrSuperseded refuses the act of an earlier writer.
var ErrSuperseded = fsm.Refuse(fsm.Conflict, "another writer has been set since this request was sent")
