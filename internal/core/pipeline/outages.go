package pipeline

import "github.com/lanternhold/lanternhold/internal/core/fsm"

const (
	// priorsWaitMs is how long windows wait for a member shard that does not answer. It is chosen: it outlasts an election
	// and a node's restart, and all other members' verdicts wait meanwhile.
	priorsWaitMs = 30_000
	// retryAfterMs then parts two tries, each of which may cost a timeout.
	retryAfterMs = 4000
)

// Outages follows the member shards that have not given one torrent shard's Finalizer their priors. Its methods take nil for one that never gives up.
type Outages struct {
	NowMs func() int64

	byShard map[fsm.Group]outage
}

// outage is the times of the first and the last of a shard's failures in a row.
type outage struct{ firstMs, lastMs int64 }

func (o outage) lasts() bool { return o.lastMs-o.firstMs >= priorsWaitMs }

// skips reports whether a shard has been given up, and is not due for another try.
func (o *Outages) skips(shard fsm.Group) bool {
	return o != nil && o.byShard[shard].lasts() && o.NowMs()-o.byShard[shard].lastMs < retryAfterMs
}

// note takes the outcome of a read, and reports whether the shard has failed for long enough to be given up.
func (o *Outages) note(shard fsm.Group, err error) (lasts bool) {
	if o == nil {
		return false
	}
	if err == nil {
		delete(o.byShard, shard)
		return false
	}
	nowMs := o.NowMs()
	down, known := o.byShard[shard]
	if !known || nowMs-down.lastMs > priorsWaitMs { // it may have been up meanwhile
		down.firstMs = nowMs
	}
	if down.lastMs = nowMs; o.byShard == nil {
		o.byShard = map[fsm.Group]outage{}
	}
	o.byShard[shard] = down
	return down.lasts()
}
