# A snatch without bytes that a restore loses is written twice (open)

**Found by** the tester of the changes to the bridges, by reading. It was shown on the books of the bridge, not on a site.

**How it shows.** The restored cluster finds the snatch again, and the bridge passes it on. The member must have no older transfer that is sent again.

**Cause.** The bridge finds what a restore has lost by the member's totals, which hold no snatches.

**What was tried.** Nothing.

**Test.** `TestKnownBugASnatchWithoutBytesThatARestoreLosesIsWrittenTwice` in `internal/bridge`.
