# A decoy that claims one more byte ends every trial (F49 again)

**Found by** the tester of the last fixes. 6e0bcbe reopened it, and release 79328b7 does not convict this cheat either.

**How it showed.** A tripler followed each announce with a seeding decoy's, which claimed one more byte and named a dead port. After 100 closed audits it was `suspect` with no referral. Its fake bytes stayed held.

**Cause.** A trial opens at the real peer's announce, and `HearTrial` ends it at the member's next rise under any peer id. The decoy's byte follows at once, before the witness has polled.
The first guess was that the decoy is dialled, since `compareAudited` prefers the peer whose counters changed last. That can happen too, but in the test the trial names the real peer.

**Not fixed,** and no fix was built. Ending a trial only at the dialled peer's rise changes which claim a bet reads, and nobody has shown that safe for an honest client that changes its peer id.
Dialling several peers reaches a port that a stranger may hold, which can convict an honest member.

**Test.** `TestKnownBugADecoyThatClaimsAByteEndsEveryTrial` in `internal/core/torrent`, which is expected to fail.
