# Three things that were not taken apart

## One binary

The server links a BitTorrent client, with WebRTC, and a plotting library. The question was whether a second command could hold them. Each was replaced by a stub, and the binary built again.

| binary | MB | modules | heap allocated by initializers, MB |
| --- | --- | --- | --- |
| As it is | 125.1 | 130 | 3.2 |
| Without the plotting library | 117.2 | 122 | 2.9 |
| Without the client too | 103.2 | 78 | 1.7 |

So both together are 17% of the file, and 1.5 MB of a node's heap. No node runs either.

They stay. `lanternhold demo`, the README's first command, and `lanternhold swarm` move bytes with that client, so that not every peer is our own code. The client's root package imports WebRTC whatever its settings, and a `replace` in `go.mod` would break `go install`. `lanternhold evaluate --plots` needs the other library. Moving either changes a documented command, and the first would make the demo two commands.

## The announce log's hash table

Package `announcelog` has the last open-addressed table that does not use `core/slots`. [A version on slots](patches/announce-log-on-slots.patch) passes its tests, with the same memory and nearly as many lines. It keeps the rows apart from the index, which adds a cache miss, and a pass that fetches ahead did not hide that.

`BenchmarkAdd` ran ten times for each, alternately, on one core of a shared machine. The version on slots was slower in eight pairs. In the three quietest it took 384 to 399 ns against 325 to 336, which is 18% more. Every announce pays that, so the table stays.

## Tails and recovery in `replica.Host`

The status's types moved to the package `cluster/overview`, so the API no longer imports replication, and `architecture_test.go` keeps it so. The tail of committed entries and a restarted replica's inquiry stay. Each has its own type and files, but needs `replica`'s positions, memberships and packed commands, which would have to move first.
