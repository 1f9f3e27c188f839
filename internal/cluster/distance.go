package cluster

import (
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
)

// Distance is the round trip to the farthest node that answers, without any queueing.
// It is zero if there is none.
func (n *Node) Distance() time.Duration {
	distance, _ := ask(n.engine.Load(), (*replica.Host).Distance) // fails only on a stopped node
	return distance
}
