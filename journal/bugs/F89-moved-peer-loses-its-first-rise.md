# F89: a peer that has moved, and soon stops, loses its bytes

**Found by.** The tester of the bridges, for Gazelle's hidden members, and the tester of the operator's tools, for any change of address or port.

**How it showed.** 1 MB of 301 counted for a hidden member, and 100 of 1,000 for an imported peer at a new address.

**Cause.** A new endpoint may be a second client, so its first rise waits until the first client has missed its turn. Only a later announce looked at that, and after a stop or a crash none comes. The bridge also gave hidden peers a made-up address, so all of them seemed to move.

**Fix.** From level 3 the shard queues such peers, and its tick counts their bytes when they are due. The bridge imports a hidden peer with no endpoint. Believing an imported peer's first move at once was the simpler fix, but it would count the whole past of a second client under the same id.

**Cost.** An entry in a queue for about an interval.

**Test.** `TestAPeerThatMovesAndSoonEndsLosesNoBytesAfterItsFirstAnnounce`, and `TestASecondClientUnderAnImportedIdAddsNothingOfItsPast` for the other side.

**Later.** From level 5 an imported peer at a new address loses its first rise again, which is the price of [R16](R16-imported-peer-heard-only-elsewhere.md). Hidden members do not.
