# Transmission's resume looks like a second URL after a restore (open)

**Found by** the tester of the last fixes, with a scripted client under a peer id of Transmission 4. The real client was not run.

**How it showed.** A backup has 1,000 MiB of a run. The client is paused and resumed under the same id, and the cluster is restored. The client then announces 20, 1,100, 1,200 and 1,300.
1,300 MiB were counted of 2,300. The release 79328b7 counts the same, and b62af54's parent counts 2,280.

**Cause.** Since b62af54, `noteOutage` takes lower counters after an outage for a tier whose start was missed. `tierOf` then gives the first tier any counters that pass the old marks
within about an interval, so the resumed run counts only above the old run's total.

**What was tried.**

| change, for version 4 alone | this history | a second URL that only the lost cluster heard |
| --- | --- | --- |
| none | 1,300 of 2,300 | 1,300 of 1,300 |
| skip `noteOutage` | 2,300 | 2,300 of 1,300 |
| skip only its new tier | 2,300 | 2,300 of 1,300 |

The first change passed the existing tests of tiers, because those of outages use version 3's id. So the new test also checks the second URL under version 4's.

No rule is exact for both. A client whose second URL is heard once and then fails sends the same requests, and has uploaded 1,300. Doubt takes the lower total, so the rule stays.

**Test.** `TestKnownBugTransmissionsResumeLooksLikeASecondURLAfterARestore`, expected to fail.

**Fixed for stock Transmission** by [the tracker id](../tracker-id.md), which makes the two histories differ. It stays open for a client with that peer id that echoes nothing. The tests are in `echoes_test.go`.
