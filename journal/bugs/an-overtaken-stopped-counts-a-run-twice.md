# An overtaken `stopped` counted its run twice

**Found by** the generated histories with tracker ids, in seven of the campaigns' seeds, and by one delayed replay of a recording.

**How it showed.** A `stopped` arrived after a later run's announces, with the same id as those. Most of its run counted again.

**Cause.** An id that comes back twice means that replies were lost, so the counter was trusted. It took the `stopped` for a further run. After a replay from an old address it decided alone.

**Fix.** While requests of an earlier run may still come, a `stopped` that can continue its own id counts by its line alone. A `stopped` marks the chain as stopped only if the mark has nothing of a later run.

**Cost.** Where the replies of a whole resume are lost, and the next `stopped` comes within a grace, the bytes since its last announce are lost. On 24,000 histories with losses that did not show: 2.04% against 2.05%.

**Test.** `TestAnOvertakenStoppedIsNoWholeRun` in `internal/core/torrent`. Where the counter has not seen that a later run began, it stays open: `TestKnownBugAnAnnounceThatALaterRunOvertakesCanCountTooMuch`.
