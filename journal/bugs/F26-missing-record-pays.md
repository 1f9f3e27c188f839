# A member shard's outage paid accounts with no data on other shards

**Found by** the tester of stress.

**How it showed.** While the downloader's shard was down, its uploader was paid four copies that had been held before.

**Cause.** A missing prior was treated like that of a member that has sent good data. A member without a record had none either, so the scorer could not tell the two apart.

**Fix.** From level 3 a member shard answers for every member, and a missing prior means that it was unavailable. A free download then backs nothing, and an uploader is paid only what the totals prove. The period is looked at in every window until the record comes.

**Cost.** During such an outage, swarms that wait are scored in every window.

**Test.** `TestAnUnavailableRecordOnlyDelaysCredit` in `internal/core/score/v2`.
