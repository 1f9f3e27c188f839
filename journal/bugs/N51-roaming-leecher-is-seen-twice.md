# N51: a leecher that moved and returned was seen twice

**Found by** the tester of verdicts and credit, on real processes.

**How it showed.** An honest client reported all 48 MiB, and had a case for 68.

**Cause.** Each address shows the pieces that were gained at the others, and their gains were added.

**Fix.** What was seen is the larger of the union of the addresses' progress, and the pieces that arrived during their first connections.

**Test.** `TestAPieceIsSeenOnceFromAnyAddress`.

**Cost.** A leaked list's download counts only as far as its first connection, where the member downloads the same part.
