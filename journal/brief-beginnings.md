# The account of a client that has just started

## The problem

Once [swarms lay in place](swarms-in-place.md), accounts were most of a node's memory. One takes 43 bytes once its client has echoed a tracker id, but 90 after a lone `started`, since the counter does not yet know which of its four ways of proof it will need.
Each of them holds the same time, endpoint, URL and `left`. After a large host's reboot most accounts are such for an interval, and 47 bytes are 1.1 GiB at 25 million peers.

## Options

| option | verdict |
| --- | --- |
| Leave out runs of zeros | Not built. A third of the bytes are zeros, so it would reach about 69. |
| Abbreviate only in memory | Not built. It needs no feature level, but every snapshot would expand each account again. |
| **A second form of the record, from feature level 6** | Chosen. It takes 30 to 42 bytes, in snapshots too. |

The form is used only if it expands to a record with the very same full encoding. So a field that a record gains later cannot be lost, and no count can change. The check encodes a new record twice more, which by the cost of one encoding is about 1 µs on each replica for a `started`.
