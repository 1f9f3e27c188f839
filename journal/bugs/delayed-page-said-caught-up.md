# A partial page of the feed told older readers that they had caught up

**Found by** the tester of the API's changes.

**How it showed.** The earlier release's bridge took its baseline while a member shard was down, and paid a trial's upload twice.

**Cause.** The fix for F74 gave a partial page `more: false`, and only a new field said that a shard was missing.

**Fix.** `more` is true for as long as a shard is missing, in both streams.

**Cost.** A reader asks about four times a second during an outage.

**Test.** The first two tests of `internal/api/outage_test.go`.
