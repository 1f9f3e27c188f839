# `salvage` took an old directory, and the shards then ignored the policy

**Found by** the second tester of the operator's tools.

**How it showed.** A node that still fetched the directory was salvaged. The restored cluster showed `hold`, its shards kept `observe`, and a faker was paid in full.

**Cause.** A shard passes over a policy whose revision is not above its own, and nothing compared the directory's revision with the shards'.

**Fix.** `salvage` gives the directory the newest policy of any shard, with its revoked machines, and names the directory. `restore` does the same, for files of the last release.
Revoked ids that the directory never knew stay taken, or a new machine's evidence would be void. An idle directory looks old too, so `salvage` always prints its time.

**Cost.** None. Other changes that the directory missed are on no surviving disk.

**Test.** `TestSalvageGivesAnOldDirectoryTheShardsPolicyAndNamesIt` and `TestRestoreGivesAnOldDirectoryTheShardsPolicy` in `internal/backup`.
