# A trial of a storm's founder was not marked as disturbed by another founder

**Found by** the tester of the clients and connectors, by reading, beside [disturbed trials](disturbed-trials-pass-for-a-steady-multiple.md). In that tester's storm of 141 nearly everyone was a founder.

**Cause.** A swarm's first 128 members meet before it is a storm, and keep their connections. The scorer takes them all for neighbours, but the shard looked only at the neighbours that it had drawn.
So a block for a slow founder passed for an excess in a closed swarm.

**Tried, and undone.** A founder was contested while any other founder leeched, and its trials were marked. The tester of the change showed that one slow founder then disturbs the trials of all of them.
Disturbed trials fed no belief then, and each member has only one. In a storm of 170 with 16 members that tripled their claims, the honest were paid 55 to 62% in three runs, against 91% without the change, and all ten inflating founders stayed `good`.
In one long run the honest had all their pay by interval 30, against 14. That delay for a whole storm was judged worse than a few honest suspects.

**Fix.** From level 3 a founder's trial is marked only if another founder has leeched meanwhile, and the excess is half a block or more. Seven of a tripler's ten excesses are smaller, and count as before. The planner still takes a founder for uncontested, so no trial is put off.

We played a storm of 170 scripted members on real processes, with 16 triplers and one slow founder, on two seeds. The second row also has [the rule on the tails of blocks](tails-of-blocks-make-a-suspect.md).

| | honest bytes paid by intervals 14, 20 and 30 | triplers suspect by then | the triplers' claims paid, of which a third is true |
| --- | --- | --- | --- |
| Before | 70 to 75, 68 to 72, 98 to 100% | 14 to 16, 16, 16 | 12 to 14% |
| After | 70 to 74, 67 to 73, 100% | 8 to 14, 13 to 16, 16 | 14% |

A storm of 141 honest members with eight slow founders had no suspect with either build, so the harm itself is shown only by the test.

**Cost.** Some inflating founders turn suspect a few intervals later.

**Test.** `TestAFounderThatLeechesDisturbsTheTrialsOfFoundersThatClaimABlock` in `internal/core/torrent`. `TestKnownBugAFoundersPartOfABlockPassesForInflation` shows the smaller excess, which is still not marked.

**Later.** Feature level 4 [lets the smaller excess move credit and never a standing](../owners-evidence.md#founders).
