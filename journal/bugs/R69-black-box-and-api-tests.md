# R69: the black box's and the API's tests failed now and then

**Found by.** CI, and the last check of level 4.

## `TestPromisesHoldThroughFaults`, and the held upgrade

**How it showed.** A conviction took 160 s, or the final reads were missing.

**Wrong guess.** Starved cores. With the whole test on one core, the conviction took 63 s.

**Cause.** Twelve runs on shared cores took either 16 to 47 s or 95 to 116 s to convict. A node that is killed between numbering a round's trials and assigning them leaves numbers that never get a result. The member's later trials wait 54 s for those at this interval, all their slots are then lost, and the evidence begins anew. That is what keeps the bound on false convictions, and it costs only time. A build that logged such numbers had them in each slow run. The test allowed nothing for that wait, and ended the load without waiting for the robbed member's case, which then used up the time for the final reads.

**Fix.** The test was wrong, since no time is promised for a conviction. It now waits for both cases while the load goes on, and adds the wait for a lost number to its limit. Its workload and checks are unchanged.

**Not tried.** The member's shard could record each number's swarm, so that a new planner assigns what the old one left. That changes what the proof of the bound rests on.

## `TestAWriteWhoseNodeDiesIsMadeAndLoggedOrNeither`

**How it showed.** It failed once under the race detector, and its output is lost.

**Cause.** Loops on busy cores passed. With the process stopped for 3.3 s every few seconds, as the detector does when it recycles its memory, it failed in about twenty cases, all in one way. It read the state through a socket, with a dial of 3 s and no retry. We cannot show that the first failure was this one.

**Fix.** It reads the same routes from the handler, as it does its writes.

## `TestPromisesHoldThroughChangesOfMembership`

It passed 20 of 20 runs on four cores beside the bridges' tests, and 3 of 3 with 40 ms added to every sync. It had failed under the workload from before c396ddf3, and that workload still gave wrong totals at level 4. So the likely cause is a real miscount of deaf clients that restart, which the easier workload then hid.
