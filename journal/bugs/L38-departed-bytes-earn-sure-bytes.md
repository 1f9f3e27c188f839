# L38: Released bytes earn sure bytes, which pay another torrent's

**Found by** the tester of credit, by reading. It was reproduced in the ledger's tests, and not on real processes.

**How it showed.** Staff released an excused claim. Its swarm later called 4 MiB of it sure, and those paid 4 MiB on another torrent.

**Cause.** The fix of J14 took off only as many sure bytes as the same finding newly excused. Bytes that were excused already become sure with no such change.

**Fix.** The ledger tells the judge how many of a finding's sure bytes its torrent has no room for (`Cover.Sure`). That covers expired, pardoned and observed bytes too, and replaces the earlier line.

**Cost.** One more number in such a step of history. A policy's trial leaves it out, and pays nobody.

**Test.** `TestBytesThatHaveLeftTheHoldsEarnNoSureBytes`.
