# F14: a shorter interval makes replicas differ

**Found by.** The reviewer of the design.

**How it showed.** After `announce_interval_ms` was lowered with trials open, a replica that had been restored differed for good, and `replay --all` failed.

**Cause.** Each open trial had a cached time for its next look, by the policy of the moment. It was in no snapshot, so a restored replica closed a late trial at another log entry.

**Fix.** From level 3 every tick looks at every open trial, which is one lookup each. Zeroing the cache when the policy changes also works, but leaves a cache that is right only while nothing else moves a trial's end earlier. Level 2 keeps the cache, since a log of 79328b7 must apply as it did there.

**Test.** `TestACopyThatIsRestoredAtRandomStaysEqual` runs all three state machines over four recorded logs, with random restores and policies. Three of the four failed without the fix. With it, 25 further seeds at three times the rate of restores passed.
