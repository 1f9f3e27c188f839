# R30 and R31: past the quota of peer ids, and past the table of missing numbers

**Open.**

**Found by.** The developers, who had documented both as limits.

**How they show.** A client whose record was forgotten past its member's 400,000 peer ids loses one rise. A number that is still missing after about 750 further stretches is refused if it comes.

**Cause.** Both tables are bounded, so that one member cannot use up a node's memory.

**What was done.** The wait behind a missing number [now ends](N26-announce-behind-a-missing-seq.md). No change to either bound was tried. Without the record, the request cannot be told from a replay, and a larger table only moves the limit. Keeping these records on disk without a bound would let one member fill the disk.

**Test.** `TestKnownBugAClientThatWasForgottenPastTheQuotaLosesARise` and `TestKnownBugASeqThatWasGivenUpIsRefused`.
