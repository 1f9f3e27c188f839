# R53: ghost leechers escape (open)

**Found by** the developers of the canaries.

**How it showed.** A ghost that blocks witnesses and lies about `left` cannot be charged.

**Cause.** A stalled leecher with a blocklist, beside a faker, sends the same.

**No fix is possible** for that ghost. Every charge now waits for staff, so silence gains nothing. Canaries still miss one that asks for under four peers, waits a day or joins a storm, and nothing was tried for those.

**Test.** `TestKnownBugGhostsSeedersMissTheirTarget`, and the twin `TestAGhostThatBlocksWitnessesSendsWhatAStalledLeecherDoes`.

**Cost.** None, since nothing changed.
