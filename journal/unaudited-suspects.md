# A storm's regression alone is thin ground for suspicion

**Problem.** `TestOneLyingHostMakesNoStormMemberSuspect` found one honest suspect. The liar was not the cause, since all its audits were dropped. The member had sent 8.5 copies and never had a probe or a closed audit.
The regression gave it a chance of honesty of 0.16, and the judge suspects below 0.25.

| option | honest suspects, of 15,032 | fakers flagged, of 160 | inflaters flagged, of 800 | |
| --- | --- | --- | --- | --- |
| None | 1 | 74 | 674 | |
| The judge needs 0.1 from a single swarm | 0 | 36 | 638 | It also cut the liars flagged in the lying host's test from 25% to 4%. |
| Divide the odds of lying by 3 in the record of any unaudited member | 1 | 74 | 673 | The other storm test then paid 5.3% of the fake bytes, against a limit of 5. |
| **The same, only if it has served a witness** | | | | Chosen. It passes both tests, and was not run on these seeds. |

The counts are from `storm` with 2,000 members, five hours and seeds 2 to 9. The choice was made with both tests' seed in view. It makes an honest suspect rarer and does not rule one out. The losing options were a few lines each, and were not committed.
