# R43: a lying witness machine mints what it was assigned to take (open)

**Found by** the adversarial reviews of the audits.

**How it showed.** Its accomplice is paid the takes. Revoking it pays nobody in a swarm with over 16 unpaid uploaders.

**Cause.** Only the machine's word says what it took.

**No fix.** The revocation has the safe answer of its twin, and [lifting the limit](F42-revoked-machine.md) paid a faker. The minting has the unsafe one. [Two narrower rules](K36-lying-machine-mints.md) fail on the same pair, and nothing new was built, nor anything for a revoked machine's storage audits and charges.

**Test.** `TestKnownBugALyingMachineMintsItsTakes` and `TestKnownBugARevokedWatchInACrowdPaysNobody`.

**Cost.** None, since nothing changed.
