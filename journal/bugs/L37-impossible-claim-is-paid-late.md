# L37: A claim past the limit on speed is paid late

**Found by** the tester of credit, by reading. It was reproduced in the ledger's tests, and not on real processes.

**How it showed.** A member had 8 MiB waiting on one torrent, and an impossible claim on another. Late backing of that claim paid 8 MiB of it, and the waiting bytes could then not be paid. A revocation did the same for denied bytes.

**Cause.** The judge bounds late backing by all the unbacked bytes that are within its limits, whichever claim it is for.

**Fix.** The ledger notes such a claim's unbacked bytes by torrent and window, with the fate `tooFast`. They take its backing and its denials first, and pay nothing.

**Cost.** Backing on that torrent which names no known window goes there too, which errs toward holding.

**Test.** `TestAClaimPastTheLimitOnSpeedIsNotPaidLate`.
