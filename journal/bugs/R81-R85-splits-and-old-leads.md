# R81 and R85: a split's stall, and leads that nobody had followed

**Found by** the developers, from measurements and by reading.

## An old snapshot of the roster overwrote an address

**How it showed.** In a test of the store. Node 5 has taken the address of node 4, which was removed. A restart loads a snapshot of the roster that still names node 4, and notes the address as that node's again. After the next power cut it is not dialled.

**Cause.** The store keeps one node for each address, and the last to be named won.

**Fix.** An address that two nodes have had is kept for no node, and so is always dialled. That needs no order among the notes, and no new format.

**Test.** `TestAnAddressThatWasTakenOverIsNotForgottenWithItsFormerNode`.

**Cost.** Such an address is still dialled after both nodes were removed.

## The other leads

The nodes that logged a lead of 60 s had a machine whose clock stepped. A node sees its own step at once and its peers' with their next frames, so one such line is expected. It goes on stamping with their time until then. `TestAStepOfASharedClockIsLoggedOnceAndThenFollowed` repeats the line, once for each node, and finds the stamps right afterwards. It needs slow frames, as on starved cores: with quick ones no node logged it.

The slow recoveries and the refusals on a hot torrent were not traced. [Earlier tries](K44-K53-K60-limits-under-load.md) did not repeat them.

## A split stalls its shard

This is open, and nothing was changed. The stall loses nothing, since a refused announce is told to try again. [Its remedy](../splitting-shards.md#the-wait) is to hand swarms over in memory, which is work on speed. `TestKnownBugASplitCopiesEveryMovingPeerInOneCommand` shows the cause.

Two prototypes split a million peers on 200,000 torrents that had just claimed upload. These are three runs each on busy cores, without the save and the election. A child's snapshot was the same whether or not it was handed over in memory.

| | only seeders | a leecher on half of the torrents |
| --- | --- | --- |
| as it is | 1.10 to 1.24 s | 0.98 to 1.13 s |
| The child takes the packed swarms in memory | 1.25 to 1.33 s | 1.15 to 1.42 s |
| The halves keep their schedules, and unpack only the swarms that they must count | 0.54 to 0.68 s | 0.88 to 0.97 s |
| both | 0.15 to 0.19 s | 0.64 to 0.77 s |

So the guess was wrong: handing swarms over gains nothing by itself. Most of the time goes to unpacking each swarm to index it, which a restore does anyway.
Neither is in the product, and neither ran in the simulator. The wait still grows with the shard, and the child still waits for its snapshot to be encoded and saved.
To serve before that, it would have to acknowledge announces that rest on no durable state of its own, which changes how every replica of a child starts. That, and counts of leechers that can be divided, are left to try.

A shard that is down holds up the later splits, as `TestKnownBugAShardThatIsDownHoldsUpTheOthersSplits` shows. That follows from a shard map that is one number, which every frame, cursor and backup carries. The other shards serve meanwhile.
