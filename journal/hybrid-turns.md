# One identity for a hybrid

**Problem.** A site has registered both hashes of a hybrid, and deletes the first. The second is then served, from another shard. A client that knows only the first lost its last reports, because the same requests from a client that
knows both would have counted twice. Every change of turn also cost the latter up to an interval.

## Options

| option | why not |
| --- | --- |
| Count one more report under the deleted hash | Tried earlier: 400 of 350 bytes for a client that announces both. |
| Send both hashes to the first's swarm for good | Not built. Site ids, tokens, scrapes, peer lists, unlistings and the feed all go by hash, so each would need a translation, for a state that few torrents ever reach. |
| Move the record to the other shard | Not built. It needs the same second command as a handover, and an encoding for records in flight. |
| Hand the client over | Chosen. |

An announce under the hash whose turn it is first goes to the other swarm, which counts up to it and marks its record. Its own swarm takes it as a base. A client that never announces the second hash is never handed over.
This costs a second command for one horizon after a change of turn, and nothing for other torrents.

## What failed

A random test of 6,000 histories, with turns, pauses and both orders of the two announces, found these.

- A record was rebased whenever it was older than its turn. After two quick turns the other swarm had counted nothing, so bytes were lost. A record that knows its turn now goes by its own mark.
- The handover carries no tracker id of the other swarm, so its bytes stayed unproven in 43 of 200 histories. It is now counted as an unread request, and refused if it comes from another endpoint or may have been overtaken.
- A deleted hash took up a turn that it had briefly had, without a handover, and counted 2% too much.
- The earlier test of turns never uploaded the first hash again, since an import passes over a deleted torrent.

A deletion from before level 4 hands nobody over. The second hash has counted since, and no record of the first knows that.
