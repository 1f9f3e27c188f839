# A trial of a storm's founder is not marked as disturbed by another founder

**Found by** the tester of the clients and connectors, by reading, beside [disturbed trials](disturbed-trials-pass-for-a-steady-multiple.md). In that tester's storm of 141 nearly everyone was a founder.

**Cause.** A swarm's first 128 members meet before it is a storm, and keep their connections. The scorer takes them all for neighbours, but the shard looked only at the neighbours that it had drawn.
So a block for a slow founder passed for an excess in a closed swarm.

**Tried, and undone.** A founder was contested while any other founder leeched, and its trials were marked. The tester of the change showed that one slow founder then disturbs the trials of all of them.
Disturbed trials fed no belief then, and each member has only one. In a storm of 170 with 16 members that tripled their claims, the honest were paid 55 to 62% in three runs, against 91% without the change, and all ten inflating founders stayed `good`.
In one long run the honest had all their pay by interval 30, against 14. That delay for a whole storm was judged worse than a few honest suspects.

**Left to try.** [Small excesses now count](disturbed-trials-hide-a-storms-inflaters.md) in the belief, but not in a storm's own rules, and the marking was not tried again. Let a disturbed trial not use up the member's turn, or bound its excess by what the slow founders have downloaded.

**Test.** `TestKnownBugAFoundersTrialIgnoresOtherFounders` in `internal/core/torrent`.
