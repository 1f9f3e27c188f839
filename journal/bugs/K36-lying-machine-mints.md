# A lying witness machine mints its takes

**Found by** the adversarial reviews of the scorer.

**How it showed.** A machine vouches for an accomplice that sends nothing. Ten watches of 128 MiB credit it 1,280 MiB, and nobody is charged.

**Cause.** One machine's word backs its assigned take, and nothing else sees that transfer.

**Fix.** None is possible. In one history an honest seeder sends a watch its whole take, and the machine says so. In the other the seeder sends nothing, and the machine says the same.
Announces, assignments and reports are equal, and the first must be paid. The machine can name good pieces without having had them, since it is given the piece hashes.

Two narrower rules fail on the same pair. Paying only once a second machine has had pieces from the member leaves every member of a site with one machine unpaid, and an accomplice that holds the data
passes it with one piece. Charging the takes to somebody needs an account for witnesses, which is no member's loss. The assignment bounds the gain, and the budget bounds all assignments together.

**Test.** `TestKnownBugALyingMachineMintsItsTakes` in `internal/core/score/v2`, expected to fail.
