# One identity for a hybrid

**Problem.** A site has registered both hashes of a hybrid, and deletes the first. The second is then served, from another shard. A client that knows only the first lost its last reports, because the same requests from a client that
knows both would have counted twice. Every change of turn also cost the latter up to an interval.

## Options

| option | why not |
| --- | --- |
| Count one more report under the deleted hash | Tried earlier: 400 of 350 bytes for a client that announces both. |
| Send both hashes to the first's swarm for good | Not built. Site ids, tokens, scrapes, peer lists, unlistings and the feed all go by hash, so each would need a translation, for a state that few torrents ever reach. |
| Have the other swarm count the announce, and take it as a base here | Built first, and replaced. See below. |
| Move the account | Chosen. |

An announce under the hash whose turn it is first has the other swarm freeze the client's account, and installs that in its own. The counter goes on with all that it knows, and sees the second hash as another URL.
A client that never announces the second hash is never moved. This costs two more commands for one horizon after a change of turn, and nothing for other torrents.

A deletion from before level 4 moves nobody. The second hash has counted since, and no record of the first knows that.

## What failed

The first design was exact in 6,000 random histories with turns, pauses and both orders of the two announces, but those had no replays. A tester's scanner then raised 123 bytes to 220, since a new base knows nothing of the runs before it.
Its guard, which refused a handover from another endpoint, let a scanner shut the real client out. Moving the account needs no guard, and is exact in 5,000 histories with a scanner and with `seq`.

The random test found these too.

- A record took a new base whenever it was older than its turn. After two quick turns the other swarm had counted nothing, so bytes were lost.
- A deleted hash took up a turn that it had briefly had, and counted 2% too much.
- With one URL for both hashes, a tracker id from the hash's earlier turn looked overtaken, and 54 of 300 histories were low.
- The earlier test of turns never uploaded the first hash again, since an import passes over a deleted torrent.
