# N500: a reset passes for a dip

**Found by** the tester of [N481's fix](N481-a-dip-beside-a-change-of-files.md), which brought it.

**How it showed.** A leecher restarted, and its start was lost or late. 1,200 MiB of download counted for 2,000.

**Cause.** That fix took any fall of up to half for a dip, if `left` had fallen by more than the new counter. Bytes that were fetched after the old run's last announce have that effect too.

**Fix.** Such a dip is of 128 MiB at most, since only a few bad pieces make one. The tester's histories count as in the fifth release again.

**Test.** `TestARunThatEndsUnheardIsNoDip`.

**Cost.** A larger dip just beside a change of files counts a download twice, as in the fifth release. The axiom Counters says so.
