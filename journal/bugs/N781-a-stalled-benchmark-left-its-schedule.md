# N781. A stalled benchmark left its schedule

**Found by** a search for tests that fail now and then, which stopped some or all threads of a test for up to 0.8 s, every 0.4 s on average.

**How it showed.** `TestRefusalsCountAgainstTheRunAndAreRepeated` failed in three of eight runs.

| cause | fix | test |
| --- | --- | --- |
| Reads, scrapes and reports were scheduled from when their goroutine first ran. After a stall they made fewer calls or none, and their times left the stall out. | They are scheduled from the run's start, as announces are. | `TestAFlowThatBeginsLateMakesAllItsCallsAndCountsTheWait` |
| The test required most announces to go to the storm. After a stall its 300 peers all wait for replies, and the rest rightly go elsewhere. | The share is checked in virtual time, and must now be 87 to 93%, where half was enough. | `TestAStormGetsMostOfTheAnnounces` |
| By reading: a kill was cancelled if the announces ended first, and the benchmark then failed. | The run waits for it. | None of its own. |
| By reading: a flood that began late took a refused connection for its first answer, and stopped. | It goes on until a node answers, for at most the time that a reply may take. | None of its own. |

After the fixes 20 of 20 runs passed under the same stalls.

**Cost.** None.
