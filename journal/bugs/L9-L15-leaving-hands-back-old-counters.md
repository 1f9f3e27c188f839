# Leaving hands back old counters, so the old tracker pays twice

**Found by** the second tester of clients and connectors.

**How it showed.** 2,000 MiB were paid, and the peers' rows had 0: after their table had been away for 3 s (L9), and on Gazelle and UNIT3D after a restore (L15).

**Cause.** The hand-back deleted the refused rows without a last try. A restored cluster's rows replaced later ones.

**Fix.** While the cluster closes, refused rows are tried with every page, and nothing is handed back while one waits. The command says why, also before anything has changed. A row from a backup leaves the site's later counters and time, as it already did on NexusPHP.

**Cost.** A lasting refusal keeps the cluster closed until the operator acts. If a site leaves just after a restore, bytes of the lost time that were not paid yet stay lost.

**Tests.** `TestPeersAreNotHandedBackWhileTheirRowsAreRefused` and `TestARestoreTakesNoPeersCountersBack`.
