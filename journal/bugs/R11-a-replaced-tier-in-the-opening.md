# R11: a deaf Transmission's URL is replaced by its namesake

**Found by.** A tester, with Debian's daemon.

**How it showed.** The new tier's `started` overtook the old one's retried `stopped`, and 22 blocks of 12 counted.

**Cause.** In a deaf client's first 125 s, a `stopped`, a `started` from zero and another `stopped` are taken for two runs.

**Attempt.** It is open. The remedy is [R10's](R10-two-tiers-under-one-name.md), and has its cost: two plain runs send the same requests, and would lose the first.

**Test.** `TestKnownBugADeafTransmissionsReplacedTierCountsTooMuch`, which used to require the total that is too high.
