# After any outage, a repeat of a refused request opened a run

**Found by** the tester of the record, after the fix for F10.

**How it showed.** An announce of 1,000 MiB got 503, and was sent again after one of 1,100 and an outage of 7 s. 2,400 MiB were claimed of 1,300.

**Cause.** Any outage let lower counters open a run without a start, though only a restore can have lost one.

**Fix.** The shard's clock marks restores, and only those do so.

**Cost.** None. After a restore the same repeat still counts twice for a client that echoes no id: `TestKnownBugARepeatAfterARestoreOpensARun`.
No fix is possible. A client whose resume only the lost cluster heard sends the same 1,100, 1,000 and 1,300 with no other fault, and has moved 2,400. That is [F10](F10-resume-after-backup.md).

**Test.** `TestARefusedRequestThatComesAgainAfterAnOutageOpensNoRun` in `internal/core/torrent`.
