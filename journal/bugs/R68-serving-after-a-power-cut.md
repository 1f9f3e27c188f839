# R68: serving after a power cut took longer than promised

**Found by** the last check of level 4. A later tester showed that it follows the CPU: up to 5.2 s on eight cores, where the manual said about 4.

**Where the time goes.** Five replicas on two cores lost power, and we read the logs of their next start. The loaded cluster had taken 800 announces a second for a minute.

| step | idle, s | loaded, s |
| --- | --- | --- |
| Opening the store and linking | 0.3 | 0.5 |
| Waiting for a silent voter | 2 | 2 |
| Fencing, beside the replay of each log since its snapshot | 0.3 | 1 to 1.6 |
| Elections, and the first heartbeats | 0.4 | 0.4 |
| In all, with one node dead | 2.96 to 3.03 | 3.9 to 4.5 |
| In all, with none | 1.0 to 1.3 | 2.4 to 2.9 |

**Cause.** Recovery takes at most 3 s. The rest is loading the state, which every restart has and which grows with the site. The manual's figure left that out.

**Attempt.** A replica replays its log only once its doubt has ended. We had it apply its committed entries during the wait. The loaded runs then took 3.9 to 4.1 s in five runs, and those with all five nodes gained nothing.
It can never save more than the 2 s, and it adds a second way into the state machines, so it was not kept.

**Today.** Five replicas no longer serve beside a silent voter, so the promise is for an empty one, which spares the 2 s. After the same load, five such power cuts on three busy cores took 3.2 to 3.6 s until 40 torrents had acknowledged.
A larger state still takes longer to load. [A front-end node tries another node](a-front-end-passes-on-a-cut-off-nodes-refusals.md) when one is cut off.

**Test.** `TestAPowerCutBesideOneEmptyMachineOfFiveNeedsNoOperator` in `internal/faultsim` holds recovery to 4 s of simulated time. Loading has no test.

**Cost.** None, since nothing was changed for this bug.
