# A token outlived its download if the peer had snatched before

**Found by** the tester of the follow-up fixes.

**How it showed.** A member finished a torrent, got a token that ends at the snatch, and downloaded the torrent again under the same peer id. The token stayed, and a third copy, by another client, was free too. One of three copies was charged, where two are right.

**Cause.** The fix for F30 spent a token only with a snatch, and a record has one snatch in its life. A download that finished across a restart had the same fault.

**Fix.** A token is spent whenever a download finishes, and snatches count as before. A peer that has snatched must bring new bytes with the announce that finishes. Spending at every fall of `left` to zero would let a seedbox's recheck end a token that was meant for another client, which is F30 again.

**Cost.** None in formats or speed. A record has no flag left to remember that a second download is under way, so two rare histories are misread. If a second download reports its last byte before `left` is zero, the token stays until the next download finishes. If a client restarts in the middle of a recheck that it has announced, the token ends.

**Test.** `TestATokenEndsWithTheDownloadOfAPeerThatHasSnatchedBefore` in `internal/core/torrent`.
