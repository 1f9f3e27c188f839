# Late announces made an honest member suspect

**Found by** an overloaded honest benchmark, which ended with one suspect among 20,000 members. Its record was not kept.

**How it showed.** I played the benchmark's traffic through a backtest, with 60,000 peers, 20,000 members and 40,000 torrents, and dropped a share of the announces for eight intervals.
One run each with 10, 30, 60, 70 and 95% dropped had no suspect. With 80%, four seeds had 2, 1, 0 and 2. All five were good again by the end, so only a look at each verdict finds them.

**Causes.** I traced two of the five.

- A leecher that had been refused for nine intervals reported. A window sees such a report one or two windows before it is entered. The leecher was then no longer overdue, so its seeder's held bytes lost their explanation before they got their backing.
- Two late downloads came in one window. A seeder's older claim took the first, which left the other leecher's late upload only its own download. That backs nobody's own claim, so 63 MiB were held with no explanation.

**Fix.** From level 4, a late download explains held bytes until a window has entered it, and a late claim is explained up to its member's own download. Neither pays anything, so most of those 63 MiB stay held. The four seeds then had no suspect.

**Test.** `TestLateAnnouncesLeaveNoHonestBytesUnexplained` in `internal/core/score/v2`.

**What stays.** A member with no backed upload at all still turns suspect once nearly all of its claims in eight windows are held, even if its leecher is overdue. A faker can arrange for that silence.
