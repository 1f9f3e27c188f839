# J18: A member shard's short outage strips a window of its priors

**Found by** the design review (leads 1 and 6), and shown on real processes by the tester of credit.

**How it showed.** A member shard lacked its majority for 6.5 s as a freeleech window fell due. All 2,500 verdicts of seeders on the other shards held their upload, though most were sealed after it had answered again.

**Cause.** One failed read skipped that shard for the next 256 reads, and the run reported nothing. A page that was sealed in parts also read its members once, so a leecher who came between two parts had no prior.

**Fix.** A failed read leaves the windows due. Only once a shard has failed for 30 s do its members go without, and it is then tried again every 4 s, by the clock and not by the count of reads. The run ends with an error that says so, which the status shows once it has lasted. The shard now cuts the parts itself, so each part's members are read just before its seal.

Waiting for half a window was weighed. It would ride out longer outages, but a member shard that is down must delay only its own members, and every swarm waits meanwhile.

**Cost.** Verdicts come up to 30 s later while a member shard is down. A part takes one more round trip.

**Tests.** `TestWindowsWaitOutAMemberShardsShortOutage`, `TestALastingOutageCostsOnlyThePriorsOfItsOwnTimeAndIsReported` and `TestMembersWhoComeBetweenTwoPartsHaveTheirPriors`. The double in `finalize_test.go` had member shards that were down, and now has empty ones. `spillAndDeliver` now lets its finalizer wait out the 30 s.
