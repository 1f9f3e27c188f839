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

A shard that is down holds up the later splits, as `TestKnownBugAShardThatIsDownHoldsUpTheOthersSplits` shows. That follows from a shard map that is one number, which every frame, cursor and backup carries. The other shards serve meanwhile.
