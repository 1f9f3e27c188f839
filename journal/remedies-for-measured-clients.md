# Small remedies for measured clients

Each was measured alone, on the test of its known bug.

## A refused client's quick runs: fixed

Refusals carry no tracker id, so three runs within seconds counted 7,000 of 7,600. The plan was to answer with an id and a warning in place of the refusal.
That would make a request under a replaced passkey an acknowledgement, and its client would show as working, so it was not built.

The requests already prove the total. A reading below the request that it echoes is of a later run. If only one `stopped` can end either of those runs,
the other is missing from the sum in every order. `sumBesideEcho` adds the lower of the two, which gives 7,600. None of 3,000 shuffled histories is too high.

## A client that was forgotten past the quota: fixed

It lost its first rise, 100 of 1,200. Refusing further peer ids instead of forgetting would turn a heavy user's restarts into errors.
The tracker id that the client brings back holds the counters of its last reply, but a later reply may have been lost after its bytes counted.
So a running record that echoes leaves a second tag, of its last counters. If those match, the rise counts once the client proves live.
A client that has missed a reply still begins from a new base, and one that sends `seq` is still refused.

## A replay at a row without an address: narrowed

| option | a replay that nobody reads | one that follows redirects | a client that is heard once |
| --- | --- | --- | --- |
| Before | 8,000 too much | 8,000 too much | exact |
| A base, paid at the next echo | exact | exact | loses its rise, 700 of 700 in an ordinary test |
| **A base, paid when a ticket or an id returns** | exact | 8,000 too much | exact |

The last two columns send the same requests, and members are far more often the third. Where no redirect can be sent, the rise counts at once, as before.

## libtorrent with a URL down: narrowed

A resume is redirected once a second URL is known. That takes the third case from 600 to 700 MiB of 800. The first counts at its next announce, and in the second no reply is read.

## A proxy that renames the last segment: narrowed

libtorrent cuts a relative `Location` at the last slash, so no form of it keeps a segment that the node does not know. Up to three announces of each peer failed.
A node now stops such redirects through a proxy after eight members' have gone unanswered, logs that, and tries one every 10 minutes.
A header that names the original path would end the rest, but only for an operator who has noticed, and who can as well stop renaming.

## A proxy that changes `Host` and drops ids: failed

| the six requests of the test, of 580 MiB | one name | a name each | no name |
| --- | --- | --- | --- |
| One id comes back, and then none | 300 | 300 | 300 |
| No id ever comes back | 580 | 300 | 580 |

Ignoring `Host` does nothing for the first row, where two further tiers send the same. It mends the second, but a node cannot tell such a proxy from a site with
several names, whose tiers would then count too much. Refusing a proxy behind which no client echoes would shut out the set-up in the first column, which is counted exactly.

## An idle seeder at a new address stopped its shard

An imported client that came from a new address with its row's counters left a rise of no bytes. The account's encoding wrote that rise's date and not the rise,
so the next load panicked on every replica. No test had an idle one. The date is no longer written, at any level, since a log with it could not go on. Stored ones are read.

## A disabled member was listed

A record of disk faults had one such reply, just after the write. The API acknowledges a ban although a shard is down, and the shard then serves before its leader's tick
brings the unlisting. A test at the front end shows that order. We could not check that the recorded run took it.

| option | verdict |
| --- | --- |
| Answer the write with 503 | Bans are meant to go on without a shard. |
| Have the shard refuse announces that know a later unlisting | Every deletion would fail announces on the other shards until their tick. |
| **Have each node bring a shard its unlistings before it asks for a list** | Chosen. It costs an entry for each node and shard after an unlisting, and the announces of that moment wait for it. |
