# UNIT3D's seed time fell when one of two clients stopped

**Found by** the fifth tester of the clients and connectors. It came with [an earlier fix](seed-time-is-lost-while-no-bridge-runs.md), and was never released.

**How it showed.** A seedbox had seeded for 43 s when a home client of the same member stopped, and `history.seedtime` went to 0. Up to a day was missing until the seedbox's next report.

**Cause.** The bridge replaces its estimate for a member and torrent by the ledger's figure, which had only the leaving peer's time.

**Fix.** From feature level 3 a report of seeding time takes along that of the member's other peers on the torrent.

The tester proposed that the bridge take back no more than was reported while the member is active. But the two feeds have no common order, so it cannot know that at the right moment.

The tester of that fix saw a smaller fall, of up to an interval. The home client's first announce had made the bridge estimate time that the ledger had not yet earned. A run's first announce now adds no estimate.
That part of an interval reaches the site with the seedbox's next report, which is the [known lag](../limits-that-break-no-promise.md) of seeding time.

**Tests.** `TestSeedingTimeIsReportedForAllOfAMembersClientsAtOnce` in `internal/core/torrent`, and `TestARunsFirstAnnounceAddsNoSeedTime` in `internal/endtoend`.
