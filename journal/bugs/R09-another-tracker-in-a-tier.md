# R9: another tracker in a Transmission's tier

**Found by.** A tester, and then the step-by-step model of the announcer.

**How it showed.** With a third of the URLs another tracker's, 57 of 30,000 modelled histories were too high, by up to a run.

**Cause.** Two URLs were taken for one tier because this tracker must have answered that tier's `stopped` or `started`. Another tracker can have.

**Fix.** At level 5 two URLs are joined only after a plain resume, which is a `stopped` and then a `started` from zero, and only while no second tier has been heard.
An announce at a new URL no longer enters the other URL's line. To make up for some of the loss, an announce under a peer id that has started counts on top of all earlier ids, with or without an echo.

| Counter | Too high in the model | Upload lost at failovers, versions 3 and 4 |
| --- | --- | --- |
| Level 4 | 57 of 30,000 | 1.0 and 1.5% |
| No joins | 0 of 30,000 | 2.4 and 4.0%, which fails the tests' limit of 4% |
| No joins, but a plain resume resets every tier | 15 of 30,000, and 23 without another tracker | not measured apart |
| Joins after a plain resume | 12 of 100,000 | 1.3 and 1.9% |
| **The same, until a second tier is heard** | 0 of 100,000 | 1.1 and 1.8% |

The losses are of 150 histories each, in which the URL fails at every second chance. We had guessed that a `stopped` which a `started` follows holds no bytes from after the resume. It can, if an earlier request of its tier hung through the pause.

**What is left.** Fresh seeds and longer histories still had 30 of 450,000 too high. Taking two URLs that alternate within a run for two tiers made that 18, on the same seeds.
Adding nothing for an announce at a new URL made it 10, but loses a whole run in a plain failover, and was not kept.
Each of the rest that we read needs a second tier that has not given itself away, and a `stopped` that was held up past the resume. Only dropping all joins ends it. `TestKnownBugATransmissionWithAnotherTrackerInATierCountsTooMuch` has it.

**Test.** `TestATransmissionWithAnotherTrackerInATierIsNotCountedTooHigh`.

**Cost.** Seven histories that were exact are low, and `TestTheseFailoversLookLikeTiersThatAnotherTrackerAnswers` finds the twin of each. So are about 40 of 660 generated ones with a backup URL. The search found a course that level 4 counts too high for all but two of those. It ignores `left`.
