# When a node is ready

## The problem

`/readyz` failed while any torrent shard had no leader. That is true of every node at once, so a load balancer dropped them all. Behind HAProxy, an operator's tester got 0 of 240 announces through with one shard down, and 169 without the balancer.

## Options

These were compared on paper, and the last was built.

| ready means | why not |
| --- | --- |
| The directory is current | A node that cannot reach half of the leaders stays in service beside nodes that can. |
| Every shard that has a leader is served here | A node learns of leaders from the leaders. One that is cut off from a leader takes the shard for down. |
| **Every shard that a reachable node says it serves is served here, and at least one is** | It costs a list in each node heartbeat, which is empty in a healthy cluster. |

A shard is excused only after 3 s without a leader. Otherwise a starting node would be ready as soon as its first shard had elected. The 5 s of grace that a ready node already had covers those 3 s, so the simulator sees no moment without a ready node.

A node of level 3 sends no list. It is in service only while it serves every shard, which says the same.

## What changed for users

"All nodes are ready" no longer implies that every shard has a leader, so the promises that rested on it now say both.
