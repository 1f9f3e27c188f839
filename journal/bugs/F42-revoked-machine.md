# Revoking a machine left the seeders that it had just audited unpaid and suspect

**Found by** the tester of verdicts and credit.

**How it showed.** A libtorrent served two watches, and staff revoked the machine before those windows were final. It was credited 0%.

**Cause.** The scorer skipped the machine's reports, and the shard dropped its open stays, so nothing recorded the takes.

**Fix.** A revoked machine is taken to have denied its whole take, which the judge pays as it does earlier denials. The shard ends each open stay with a report of nothing, and a closed audit's request still backs its bytes.

**Cost.** A cheat that such a machine was sent to is paid that take on its own word.

**Still open.** A watch in a swarm with over 16 unpaid uploaders pays nobody. We lifted that limit for a revoked machine. Seventeen honest seeders were then owed their bytes, but a faker beside them was owed the whole take of 136 MiB.
Only the machine's word says who sent, and that is void, so the faker and a seeder that served the whole watch cannot be told apart. Paying cannot be undone, and a pardon can pay the seeders, so the limit stays.
`TestKnownBugARevokedWatchInACrowdPaysNobody` shows it.

**Test.** `TestARevokedHostHasDeniedItsTake` in `internal/core/score/v2`, and `TestAStayThatARevocationEndsHasDeniedItsTake` in `internal/core/torrent`.
