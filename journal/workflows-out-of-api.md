# Workflows leave package api

Package `api` had over 13,000 lines, all with access to each other's names. A workflow now gets a package of its own, with a small struct of what it needs from the node, and `api` gives it a route.

| part | outcome |
| --- | --- |
| Held upload | Written as `api/held`. |
| Repricing | Moved to `api/reprice`, with no change of behaviour. Its calls to several shards at once went to `api/fanout`, which `api` uses too. |
| The watchman | Its decisions moved to `api/watchman`, which needs four writes of the API: pause, ban, flag and copy a standing. A first attempt took the whole round for the watchman, with cases, rotations and webhooks, and so counted 40 callbacks. That schedule stays in `api`. |

`POST /v1/witness/assignments`, which only a witness of 0.2.0 or earlier called, is gone, and so are a witness's fallback to it and the query that read a torrent's file whole.

## What was kept only for earlier binaries

A node raises its store, and so its links, to level 5 as it opens them. Only its state machines stay at the data's own level until the switch. So the gates fall into two kinds.

| gate | outcome |
| --- | --- |
| On the level of the links: causal time, incarnations, the terms in snapshots, the fields of a node's heartbeat, fenced recovery, continuous backups | Deleted, with eleven rules. With them went level 3's question without a fence, and a leader's word that ended a replica's doubt. One byte of that stays in an answer, since 0.6.0 reads it. |
| A command's fallback for an older node: an import without `more`, a replay without storage audits, a follower without its place | Deleted. |
| A front-end node's link without the proxies' addresses | Deleted. Either end refuses one that negotiates no protocol, and says why. |
| On a member shard's leader asking for findings below level 5 | Deleted. Every node knows that query, and there it finds none. |
| On writes through the API, for levels 2 and 3 | Deleted. No write is taken below level 3, so they could not be reached. |
| On writes, for levels 4 and 5 | Kept. One gate could take their place, which takes no write below level 5. But the tests of repricing across those switches make their old data through the API, and a cluster that has lost a node stays at its old level until that is removed. |
| `Since` on commands, and the commands that nothing sends any more | Kept. Stored logs hold them, with the answers that their level gave. |

A node below level 5 is still read far enough to be refused by name. The fault simulator's long sweep expected to see a replica cleared by a leader, which could no longer happen; that counter is gone too.
