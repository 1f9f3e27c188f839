# N60: running a repricing again undid it

**Found by** the tester of the staff API, on real processes.

**How it showed.** The first run took 180 MiB back, and the second returned them.

**Cause.** Unpaid bytes were the holds of the period's windows, and a list of over 128 merges later holds into those.

**Fix.** Each claim's unpaid bytes are the lower of what its history leaves, and what is held at its torrent and price.

**Test.** `TestARepeatedRepricingIgnoresHoldsThatHaveMerged`.

**Cost.** None.
