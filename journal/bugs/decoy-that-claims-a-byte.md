# A decoy that claims one more byte draws every trial (F49 again)

**Found by** the tester of the last fixes. 6e0bcbe reopened it, and release 79328b7 does not convict this cheat either.

**How it showed.** A tripler followed each announce with a seeding decoy's, which claimed one more byte and named a dead port. After 100 closed audits it was `suspect` with no referral. Its fake bytes stayed held.

**Cause.** `compareAudited` prefers the peer whose counters changed last, and a trial dials that peer alone.

**Not fixed,** and no fix was built. Dialling several peers reaches a port that a stranger may hold, which can convict an honest member.
Preferring the largest count loses to a decoy that starts with a large one. Preferring the peer with the most upload lately counted looks right, and needs new state for each peer.

**Test.** `TestKnownBugADecoyThatClaimsAByteDrawsEveryTrial` in `internal/core/torrent`, which is expected to fail.
