package count

import (
	v1 "github.com/lanternhold/lanternhold/internal/core/frozen/count/v1"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Keyless reports whether the run of the peer named id, whose record r is, began without a key.
func (r *Record) Keyless(id *model.PeerID) bool { return r.counter.key == keyOf(v1.ShortKey(0), id) }
