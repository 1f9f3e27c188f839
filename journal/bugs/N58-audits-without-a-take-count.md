# N58: audits that never dialled used up a member's chances

**Found by** the tester of witnesses, on real processes.

**How it showed.** Near a machine's monthly cap, eight possession audits took nothing, and nobody asked again. 32 MiB stayed held.

**Cause.** The cluster could not tell such an audit from one that the member had not answered.

**Fix.** One method of the witness says for every session whether it was hindered: stopped, without a take, or out of touch with its shard for four polls. Its final report says `hindered`, and the shard then drops a serving or possession audit that got nothing. Leaving the task undone would have left a report missing, and marked verdicts.

**Test.** `TestAHinderedAuditCountsOnlyIfItGotAPiece`.

**Cost.** A new optional field of `witness_report`.
