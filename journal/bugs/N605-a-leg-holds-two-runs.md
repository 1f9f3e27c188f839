# N605: one leg holds the counters of two runs

**Found by** the tester of the core, on real processes.

**How it showed.** Two of a deaf leecher's starts were lost, and a `stopped` came late. 387 MiB of download counted for 336.

**Cause.** The third run passed for the second after a dip, so the leg kept the second's download. The late `stopped` then counted that again.

**Fix.** A leg takes the lower download where `left` allows a reset as well as a dip. What has been paid stays paid.

**Test.** `TestALateRequestOfADoubtedRunCountsOnce`.

**Cost.** After a true dip beside a change of files, the next run can lose that dip.
