# A seeder with exact books had the timing error held

**Found by** the developer of the witnesses, on rerunning the script of F59. The fix of K29 caused it.

**How it showed.** An honest seeder that no witness had met had 242 kB of its first 4.2 MB held, and the verdict `insufficient_evidence`. The script shows it in only one of the two phases in which its announces can meet a window. Of two runs started five seconds apart, one failed.

**Cause.** The rule that denies the slack took the open period's whole timing error off every member with no piece, download or record. That error is at least 3% of the downloads that straddle the window's end, so exact books did not help.

**Fix.** The timing error counts against a claim only if it could be half of it or more, and another member uploads in the swarm. Both phases of the script pass.

**Cost.** A claim of over twice the timing error may be paid that error too much. A smaller honest claim, beside other uploaders, may still [wait until age 8](small-honest-seeders-held-for-timing.md).

**Test.** `TestSeedersThatNoWitnessHasMetArePaidAtOnceWhereTheBooksAreExact` in `internal/core/score/v2`.
