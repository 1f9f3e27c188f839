// Package admit is a node's admission controller. The Gate limits the announces under way, and sheds the
// rest. Those that wait for a leader's window count too. While the node's own link is full, each port's Throttle
// keeps out the connections that the Gate would have to shed.
//
// # The gate
//
// The gate uses the dynamic thresholds of Choudhury and Hahne (1998), which switches
// use to share packet buffers: one shard, torrent or member may have in flight
// only a multiple of the pool that is still free. A lone heavy user is never
// held to a fixed quota, yet it always leaves room, so a quiet torrent is
// admitted however hot its neighbour is. Nothing is shed while replies keep up.
//
// Under plain overload waiting would only make every reply late, so the pool shrinks
// for as long as acknowledgements are slow. A leader's loss needs the opposite: a storm
// must wait whole, and its late acknowledgements, and those that queue behind them, are
// no sign of overload. So when a shard falls silent on a node that was keeping up, the
// gate enters failover mode for that time and a while after. It then admits to a second room,
// which is larger, does not shrink, and is nearly all open to one torrent.
//
// # The throttle
//
// A refusal costs a link as many packets as an acknowledgement, and brings the client back, so a full link
// stays full after the cause has gone. The one reply that costs nothing is none. So a port leaves some
// SYNs unanswered, and their clients' kernels send them again.
//
// The queue lies in every round trip of this node, so it is no longer than the shortest to a client,
// or the shortest to another node. So neither slow clients nor lost nodes can close the port.
//
// A long route also delays both, and also makes announces fail. But a queue grows a little with each packet,
// and a full buffer lets few handshakes through, while a route changes in steps and delivers them all. So the
// throttle engages on a slope, on a trickle, or on a queue that crept up in a surge until the Gate shed.
// It tries a delay of seconds once in any case. It lets go of a delay that refusing does not move, or that
// steps up, and puts up with a short one that announces get through. journal/shape-and-yield.md compares the designs.
//
// # Sizes
//
// A node queues up to 12,288 announces for the cluster. One shard may hold at most twice the places
// that are still free, one torrent as many, and one member half as many, so a flood or a stuck shard
// is shed while others get in. The last eighth is kept for stopped and completed, which most clients
// never resend, and a started may have up to a quarter more places than a routine announce. While acknowledgements take on average over 80 ms more than two round trips to the
// farthest node and two syncs of a slow disk, the queue for other announces shrinks, down to a sixth.
//
// If a shard stops answering for 0.2 s, a node that is not overloaded assumes an election and queues
// up to 32,768 more, nine tenths of them for one torrent at most. That lasts three times as long as
// the silence, and at most 3 s after it. A node that was behind queues up to 10,240 in all.
//
// Scrapes have a queue of their own (2,048), and so do requests with an unknown passkey or torrent
// (4,096).
//
// # Thresholds
//
// The throttle takes the link to be full when its round trips to the nearest client and to the nearest node are
// both longer than usual, and one of these holds:
//
//   - Connections have surged, and the delay grows steadily, or has crept up until over 5% of announces fail.
//   - The delay grows steadily by half a second each second.
//   - The delay has reached 3 s, or it has reached 0.6 s and under a quarter of the usual connections arrive.
package admit
