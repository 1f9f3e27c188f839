# N57: an outage counted as the member's silence

**Found by** the tester of witnesses, on real processes.

**How it showed.** A firewalled client lost a try of its storage audit when the cluster, the witness or its network was away for 50 s.

**Cause.** The witness withheld a silence only after its own stop.

**Fix.** One method of the witness says for every session whether it was hindered: stopped, without a take, or out of touch with its shard for four polls. The silence of a hindered try is not reported.

**Test.** `TestATryThatSpansAnOutageReportsNoSilence`.

**Cost.** None.
