# L33. An older dump gives a disabled member's id away

**Found by** the tester of the bridges' fixes, on real processes. It is what J55's fix left.

**How it showed.** A dump from under the bridge of 0.7.0 was loaded after a member had joined, downloaded 16 MiB and been disabled. The bridge ran, and the next newcomer got that id and that download.

**Cause.** Such a dump has no mark of the highest id, and without one `unknownMembers` takes every disabled or erased member for known.

**Still open,** and no fix was tried. Where the table has a counter, such members could still raise the highest id if theirs is at or above it. That costs one approval at a site with a high id that only the tracker has.

**Test.** `TestKnownBugAnOlderDumpGivesADisabledMembersIDAway` in `internal/endtoend`.
