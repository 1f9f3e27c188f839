# Pauses that all nodes shared made one of them sick

**Found by** a developer whose change shifted the simulator's draws. `TestStarvedNodesHoldNoElection` passed on its own three seeds, and failed on 13 of the first 60.

**How it showed.** Every election in those runs was a handover, from a node that the others had found sick with stalls. In one run that node had been paused alone just once in 17 s.

**Cause.** There were two. Stalls must recur in four of eight seconds, and a judge counted toward those four the seconds in which it had been paused itself. And the test drew its victims at random, so that one node was sometimes paused six times running, which is what the rule is meant to find.

**Fix.** A stall that a judge sees within 200 ms of its own pause no longer counts as a recurrence. It still counts in every link's share of stalls. Leaving it out there too would lower the median link's share, and so make outliers likelier. After this fix 10 of 100 seeds still failed, each with at least four pauses of the sick node alone.

**Test.** `TestOnePauseAmongSharedOnesMakesNoNodeSick` fails without the fix. The old test keeps its workload, and allows only the handovers that follow such a finding. `TestNodesThatAreStarvedAlikeKeepTheirShards` deals the same pauses evenly, and allows no election at all. All three passed 120 seeds.

**Cost.** None that was measured. A node whose stalls all follow its judges' own pauses is not found.
