# The load of CI's real-time steps

[One queue](ci-queue.md) has superseded the stages that this describes.

CI refused a build for two tests that had passed on the same commit. Its last stage started 17 steps at once, and the load reached 290 on 32 cores. The stage before ran the real clients beside the bridges' tests, which start 32 clusters and databases at once. The first guess had been that all of these "mostly wait".

These are single runs on five or six cores of a shared machine.

| step | time | processor time |
| --- | --- | --- |
| Debian's clients, with the awkward ones | 298 to 412 s | 510 to 680 s |
| The bridges with one MySQL, five tests at once | 219 s | 388 s |
| A large site, S3 and a bridged upgrade together | 42 s | 93 s |
| Each upgrade under load | 103 to 191 s | about one core |
| Each other step of the black box | 72 to 187 s | |

So the stage has about 1,900 s of steps, of which the longest takes 300 s. Five at a time, with the longest first, should take about 380 s. The real clients and the spill moved into that stage, and the databases come last. The spill had not failed in that run. It moved because it checks a promise of 5 s, which busy cores are [known to break](../docs/known-issues.md#overload). Two cores run two at a time.

Waiting for a low load average was not tried, since it lags by a minute and never comes on a shared host.

The end of a failed run used to be the last failed test's log, which hid the assertion. Go 1.26 prints `t.Log` and `t.Error` alike, so the summary tells them apart by the source line that each names.
