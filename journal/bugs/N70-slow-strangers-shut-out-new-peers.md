# N70: slow strangers made the cluster refuse new peers

**Found by** the tester of guards and the staff API.

**How it showed.** 2,400 stalled sign-in forms took a node to 982 MiB of a budget of 1 GiB.

**Cause.** Anyone could make the console read 256 KiB. By reading, thousands of tiny headers, stalled announces and stalled handshakes were likewise bounded only by counts of connections, which ignored the budget.

**Fix.** The sign-in form has 16 KiB, an API request 128 header lines, and a handshake at the announce port 16 KiB. Each port's waiting connections get a share of the memory budget, and past it the oldest is closed. The same forms now take the node to 177 MiB, and 14,000 stalled announces to 209.

**Test.** `TestAStrangerCanMakeANodeHoldLittle` and `TestStalledConnectionsStayWithinTheMemoryBudget`.

**Cost.** A node of 4 GiB keeps about 19,000 idle plain connections or 7,000 over TLS, and not 65,536.
