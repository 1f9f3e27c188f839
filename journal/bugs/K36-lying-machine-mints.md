# A lying witness machine mints its takes

**Found by** the adversarial reviews of the scorer.

**How it showed.** A machine vouches for an accomplice that sends nothing. Ten watches of 128 MiB credit it 1,280 MiB, and nobody is charged.

**Cause.** One machine's word backs its assigned take, and nothing else sees that transfer.

**Fix.** None; it is open, and no attempt was made. The assignment bounds the gain. Without the machine's word, honest members would go unpaid for what they send to witnesses.

**Test.** `TestKnownBugALyingMachineMintsItsTakes` in `internal/core/score/v2`, expected to fail.
