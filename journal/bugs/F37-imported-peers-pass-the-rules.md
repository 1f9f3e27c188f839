# F37: imported peers pass over their members' rules, and add snatches

**Found by.** The tester of the reports.

**How it showed.** The peers of a disabled member were handed out. A line with `completed` added a snatch. An imported count of 2^63-1 turned negative.

**Cause.** The import asked the directory only for the terms, and the shard took each line for an announce.

**Fix.** An imported peer passes the same rules as an announce. One that would be refused is a base and is not listed, and `completed` is read as no event. From level 3 the count of snatches stops at its largest value.

**Cost.** None. At level 1, which cannot hold an unlisted base, such a peer is left out.

**Test.** `TestAnImportedPeerThatWouldBeRefusedIsOnlyABase` and `TestAnImportMakesNoSnatchAndTheCountStopsAtItsLargest`.
