# One member's peer ids use up other members' quotas

**Found by** the tester of the core.

**How it showed.** After member 1 had used 25,400 peer ids, member 16,385 was treated as past its quota.

**Cause.** The cold log counts records by member id modulo 16,384, and the quota took that for the member's own count.

**Fix.** From level 3 the owners of a busy count are told apart. An exact count for every member would take a map of 400,000 entries in each shard.

**Cost.** Others can still take an eighth of a member's share.

**Tests.** `TestOneMemberCannotUseUpAnothersQuota` in `internal/core/torrent`.
