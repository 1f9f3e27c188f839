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

// NearestTrip is the present round trip to the nearest node, queueing included. A silent
// node's is as long as its silence. It is zero if there is no other node.
func (n *Node) NearestTrip() time.Duration {
	trip, _ := ask(n.engine.Load(), (*replica.Host).NearestTrip) // fails only on a stopped node
	return trip
}

// SyncTime is how long an announce now waits for the disks of a majority.
func (n *Node) SyncTime() time.Duration {
	took, _ := ask(n.engine.Load(), (*replica.Host).SyncTime) // fails only on a stopped node
	return took
}

// BusyPercent is the share of its cores that the busiest node has lately used or waited for.
// It is zero while hardly any announces come.
func (n *Node) BusyPercent() int { return int(n.engine.Load().busyPercent.Load()) }
