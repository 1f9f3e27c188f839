# One rule for gaps, and a model to hold it against

Each earlier fix of promise 2 added a case to how gaps were widened, and each was broken by the next tester. At feature level 3 there are three rules.

1. Reports are put together by the witness's own numbers and periods, which no error of its clock disturbs.
2. A gap is moved into the shard's time by bounds that need no trust: no report arrives before it ends, and none begins before its session is expected. Its end is fixed when it first shows.
3. Whatever is acknowledged is waited for. Where the shard will not wait, it refuses.

## A session that keeps leaving gaps

| option | promise 2 | windows that one machine can mark |
| --- | --- | --- |
| Close it after 16 windows and go on acknowledging (the release) | broken from then on | about 20 |
| Never close it | kept | all, until staff revoke it |
| Take it back after a clean stretch | broken while it is out | about 20 for each stretch |
| Close it and refuse its reports | kept | about 20, or 68 with sessions opened beforehand |

We took the last. A mark delays a verdict and blocks `guilty`, and stops no credit in any of them.

## The model

`TestNoClaimIsSealedAsCompleteWhileAReportOnItIsMissing` draws witnesses with up to three stays, clocks that are up to an hour off, and reports that are lost, late, repeated or cover no time.
The model knows the true times. A claim with an owed report must lack one and wait for the deadline. One with all reports must lack none, and each acknowledged report must be in one window.
After the known bugs were fixed it still failed on 189 checks in 4,000 histories, nearly all from reports that went to the wrong stay. Reading had found none of those.

A wrong turn: ending every gap at the time that its session was last heard. That is a true bound, but it moves on with each report.

## What no rule can know

- An unassigned witness whose clock is ahead, and whose join and reports are all as late, equals one with a right clock. Its gaps are placed where it says.
- Until its join arrives, a new stay's first report equals a silent earlier stay's from such a clock. The shipped witness sends in order and takes its time from the cluster.
- A report whose predecessors are missing may fit two unfinished stays. A wrong guess leaves both with gaps, though with a wrong clock [not always in the right place](bugs/a-report-goes-to-the-wrong-stay.md).
- A session that is open at the switch keeps what level 2 recorded of it, which lacks the time of its assignment and its clock's lead. With a switch drawn into the model, those were the only owed reports that went unseen.
