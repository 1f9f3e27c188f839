# N340: a run behind a missing start counts part of its download twice

**Found by.** CI, in one run of `TestPromisesHoldThroughAnUpgrade`.

**How it showed.** For a few seconds a member's download was 5.6 MB ahead of what had been sent. Its upload and its final totals were exact. The member's trader sends `seq`, and each run in any order. A [seeded model](../a-model-of-the-black-box.md) of that client showed the same in 5 of 2,500 upgrades from level 1 or 2, and in none from later levels.

**Cause.** Behind a missing number, an announce with a lower upload may belong to the old run, so only its rise of download counted. The `stopped` that followed opened a new run, but from where that announce had left the tally.

- If level 1 or 2 had taken the announce, the run's whole download counted on top of the rise. Later download paid the excess off.
- At levels 4 and 5 the two requests agreed about `left`, so the client seemed to report what is on its disk. The run lost as much download as the run before had, unless the start came after all.

**Fix.** From level 5, such a run opens from where the tally stood before the lower counters.

**Test.** `TestARunBehindAMissingStartCountsItsDownloadOnce`, from each level, and `TestARunBehindAMissingStartCountsItsUploadOnce`.

**Cost.** None. Level 4 keeps its rule.

**Wrong guesses.** Reading suggested that announces in order of number could never count too much, so the ledger's charges and the feed were suspected first. 300 seeds of the model showed nothing. The first fix covered only a fall of upload. New seeds then showed upload too high after a fall of download, in 5 of 6,000 upgrades from level 2. None of 20,000 from either level fails now.
