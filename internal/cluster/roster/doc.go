// Package roster is the replicated list of a cluster's nodes, and the plan of
// which nodes should hold each group.
//
// The roster only states intent. Who really votes in a group is in that group's
// own log, and its leader moves it toward the plan one safe step at a time. So a
// stale copy of the roster can waste a move but cannot lose a write.
//
// # The plan
//
// The roster lists the nodes and plans which three or five hold each group. It keeps each zone to a
// minority of them if the nodes allow, and within that spreads replicas and leaders evenly, for torrent shards
// and for member shards apart. It moves few replicas to get there. It plans anew when a node is added or
// drained, has been silent for 30 s or is heard again, and when a zone, a distance between zones or the
// number of voters changes. A dead node keeps its place if no other may take it.
//
// Each group's leader moves its group toward the plan. The new replica joins as a learner, which has
// no vote, and gets a snapshot. Once it has caught up it takes the old one's vote by joint consensus.
// A step swaps one voter, or adds or drops two. The voters that stay are a majority at every step.
// Leaders go to the voters whose announces take at most a quarter, or 5 ms, longer than the best one's.
//
// The roster also pins the id of each node's data directory. If two processes hold one node's
// certificate, the one with the pinned directory keeps the link, and the status reports the other. A
// directory that was replaced is let in only after 15 s without its successor.
//
// To replace a node, add the new one, drain the old one, wait until its replicas is 0 and the cluster
// is fully replicated, and remove it. A drain or removal that would leave too few nodes, or one zone
// with a majority, is refused. A removed id cannot be used again.
//
// One shard's announces are applied on one core, so a cluster needs at least two torrent shards for
// each node. Those can split while they serve.
package roster
