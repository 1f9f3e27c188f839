package outbox

import "github.com/lanternhold/lanternhold/internal/core/fsm"

// SpilledKeys returns the archive's key of the last batch in each run that waits there for a destination.
func (o *Outbox) SpilledKeys(destination fsm.Group) (keys [][]byte) {
	sealed := o.queues[destination.Index()].sealed
	if held := o.queues[destination.Index()].held; held > 0 {
		keys = append(keys, spillKey(destination, held))
	}
	for i := range sealed {
		if sealed[i].Spilled() {
			keys = append(keys, spillKey(destination, sealed[i].Seq))
		}
	}
	if row := o.queues[destination.Index()].lastOwedRow(); row != 0 {
		keys = append(keys, spillKey(destination, row))
	}
	return keys
}
