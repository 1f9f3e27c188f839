# Counting by value, at feature level 2

This follows [the first counter](counting-without-seq.md), which stays frozen as `count/v1`.

## Problem

An independent check and a round of public bug reports found totals that were wrong with no fault at all. A Bloom filter took new
announces for replays: 88 of 200 peers ended short. One counter under two keys counted twice. Partial seeds resume with `paused`,
and lost their bytes. WebTorrent's `downloaded` is what is on its disk, and was charged again. Two copies of one rTorrent session were
merged into a claim of 85 GB.

Our own generator had missed all of it, because its three clients were written from the rule. The new one (`torrent/clients_test.go`)
has 23, each written from a capture, a bug report or a client's source, and drives the whole shard.

## Remembering announces

| option | bytes an announce | verdict |
| --- | --- | --- |
| 32-bit hashes and a Bloom filter (level 1) | about 5.5 | False hits cost bytes. |
| 32-bit hashes, all kept | 4 | By calculation a false hit in every few thousand long histories. Not built. |
| 64-bit hashes | 8 | Safe, but knows neither keys nor ages. Not built. |
| **The values, each as its difference from the next** | 6 to 10 | Chosen. It is exact, about as small, and answers "was this key ever used?" too. |

The differences are read from the end, so an announce appends a few bytes and expiry cuts off the front. That made the whole record a
string of bytes, which [the cold log](cold-records.md) then needed.

An entry must age from its last repeat. The first version aged it from its first sighting, and an idle announce that was
replayed near the horizon then opened a run: 431 MB too much in one history of 4,172 requests.

## One counter for a peer, and not one for each key

Level 1 kept a live counter for each old key, which is what counted twins twice. Now an old key can only finish its old run, and
only if it has not sent a start since. A new key opens a run at once from the same endpoint, as the design asks. From another endpoint,
within a grace of the last bytes, it only arms the counter.

An independent check then lost bytes with three keys, all renewed at each restart, which the generator lacked. A run now trusts up to 16 keys.

## Two machines under one peer id

| option | flaw |
| --- | --- |
| A counter for each address | libtorrent announces one counter from up to 14 addresses. |
| One counter | 6.25 GB for 3.5 in the reported trace. |
| Split once lower counters prove two clients | The jump to the higher machine's total is counted before the proof comes. |
| **Keep both readings, and count the lower total** | Chosen. Two announces that one client cannot have sent end the first reading. |

Nearly every later bug was in ending the second reading. Dropping a client once it had stopped left 49 of 1,000 such histories too
high. Replays from an old address made phantom clients that swallowed the real one's bytes.

## Results

About 11,000 histories of up to 300 announces for each network. Level 2's are the same and 500 more, of a client added later. A quarter have a period of 20 s, so whole runs
fall within one grace. A quarter of all may have restarts that a replay could imitate.

| network | level 1: low, high | level 2: low, high |
| --- | --- | --- |
| perfect | 1,485, 1,617 | 171, 0 |
| 20% copied, 30% replayed | 1,490, 1,644 | 173, 0 |
| also 20% delayed within the grace | 2,113, 1,707 | 1,233, 20 |
| also 10% lost | 3,485, 1,588 | 3,351, 14 |

The full campaign, on commit `ab839fe` from seed 5,000,000, had histories of up to 5,000 announces.

| network | histories | low | high |
| --- | --- | --- | --- |
| perfect | 110,000 | 3,264, each with a restart that a replay could imitate | 0 |
| copied and replayed | 110,000 | 3,424, of which **2 fail the test** | 0 |
| also delayed | 21,043 | 4,508 | 72 |
| also lost | 21,043 | 9,967 | 49 |

Those two are seeds 5027455 and 5079803, which [the next entry](counting-too-high.md) fixes, with most of the high totals. An idle libtorrent moves, a replay comes from its old port, and its next rise is taken for a second
machine's first total. Remembering every endpoint that has sent the current totals should tell them apart. Three other seeds found bugs with new keys, and are now plain tests.

**"Never too high" was missed under delays.** The largest cause is a conflict in the requirements. `started` under key A, bytes, `started` at
zero under key B, bytes: that must count both if B is a restart, and once if B is a second URL whose first request was late. Holding B back for a
grace would be safe, and would lose the bytes of every client that restarts quickly under a new key and is then killed. The design asks
for the first reading, so it stays. The rest need three runs' requests to cross within five minutes. Among clients that keep the usual interval, one history in about 5,500 was too high.

## Other decisions

- **No member is refused for too many ids.** Forgetting a record lets its replays count again, so past the quota a new id takes over an
  old record and inherits its history. A larger quota would only have moved the lock-out.
- **Unlistings are a numbered queue in the directory.** Calling the shards from the API alone would lose one whenever a shard was down, and a retry of
  the same passkey change looks like no change.
- **A refused member's unknown peers count nothing.** Otherwise a banned account could go on backing others' claims with downloads.
- **A snatch is once per peer.** Once per member was tried first, and the black-box check, which uses snatches as a counter, caught the change.
