# F34: an announce under way lists a disabled or erased member again

**Found by.** The testers of the core and of the clients, and the reviewer.

**How it showed.** With no fault, 3 to 14 of 900 peers stayed listed after a ban, an erasure or a deletion. After a pause of 2 s, 29 to 40 of 40 did, and erased members' addresses came back.

**Cause.** An announce did not say how new its node's directory was, and a shard kept only the number of its last unlisting.

**Fix.** From level 3 an announce names the latest unlisting of its member or torrent that its node knew, and the shard keeps fences. One that was overtaken counts and lists nobody. One of an erased member changes nothing, and is told to try again. The opposite race is closed too: an announce that is ahead of the shard is told to try again, since the late unlisting would remove its peer. See [the decision](../announce-terms.md#order).

**Cost.** About six bytes in each logged announce, and two map lookups. A member can get a 503 in the moment between a change to its own access and a shard's hearing of it.

**Test.** `TestAnAnnounceThatAnUnlistingOvertookCountsAndListsNobody`, `TestAnOvertakenAnnounceSparesWhatItsUnlistingWould`, `TestAnOvertakenStartDoesNotDisplaceItsClientsNextLife`, `TestALateUnlistingRemovesNoAcknowledgedPeerOfTheNewPasskey` and `TestAnAnnounceUnderWayBringsNothingOfAnErasedMemberBack`.
