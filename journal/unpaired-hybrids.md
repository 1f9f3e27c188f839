# A hybrid that is registered as two torrents

## Problem

A site that imports both hashes of a hybrid, with neither its file nor `info_hash_v2`, has two swarms that may lie in different shards.
libtorrent 2.0.8 sends both the same peer id and counters, so everything counted twice. It keeps one tracker id for the two.

## Decision

libtorrent's ids end in four bytes that name the client and the torrent. An announce that echoes the same client's id of another torrent
moves its count on without paying, makes no snatch, and gets no id. So each rise counts in the swarm whose id the client held, and that
stays the same until its next launch. The other swarm issues ids again once the echoed one is older than a day, so it
takes over from a deleted torrent, whose refused announces count until then. No state is added.

With five real libtorrents on a 32 MiB hybrid, each member's upload and download were exact, and each leecher made one snatch.

## Options

| option | verdict |
| --- | --- |
| Both swarms keep issuing ids | Each hash has its own timer. Once those drift apart, each swarm only ever sees the other's id, and nothing counts. |
| A mark on the record that lasts | A client with two URLs can hold one swarm's id at each, and both would then fall silent. |
| Begin the silent swarm's counter afresh at each request | A replay would lower its base after it has taken over. |
| Pair the hashes in the directory on this evidence | Any member could forge an id, and so pair two torrents. |
| Book the silent swarm's download as backing, uncharged | A forged id would back a friend's upload for free. |
| Let the lower hash always win | The winner cannot know whether the loser has counted the same round. That loses or doubles the first interval, which may be a whole download. |

Only the chosen design was built. Seeding time still counts under both hashes, since a site that looks for hit-and-runs asks by torrent.

## What it costs

The reply that a client reads last decides its swarm, so an upload and its download can count under different hashes. In the run above,
11% of all upload was still held ten intervals later, and nobody was suspect. That is a known issue, and pairing the hashes ends it.

A client that holds an id of each swarm still counts twice at times. With two URLs and requests in random order, 22 of 100 histories were too high and 19 too low, by one rise in the first of each.

## Wrong guesses

The takeover first came after an interval and a grace. An outage of the counting shard over two announces then lost 200 of 900 bytes, which that shard would have counted on its return.
The longer wait has a price: a client that stopped announcing a deleted hash but kept its id would lose up to a day. We know of none that does, and did not test it.

We first took an announce without a turn to be of an unpaired hash. A deleted first hash has no turn either, and two of the generated
histories of paired hashes lost bytes. The record's own turn now counts too.
