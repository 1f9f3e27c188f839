# How much margin the test of proxies has

`TestProxiesAreConvictedAtTheBarOfALargeSite` plays three scenarios on seed 1. It is deterministic, so it cannot fail now and then, but any change to the planner draws its runs anew. We ran it on seeds 1 to 6.

| check | limit | 18 runs | past the limit |
| --- | --- | --- | --- |
| honest members at the bar or referred | 0 | 0 | 0 |
| liars that can be dialled and are convicted | 70% | 83 to 100% | 0 |
| all liars convicted or referred | 70% | 73 to 100% | 0 |
| fake bytes paid to liars that cannot be dialled | 5% | 0.04 to 29% | 7 |

So the weak check is the last, and it has nothing to do with trials. That group has 4 to 12 members, and one claim can be a sixth of its fake bytes. In the two runs that we traced, a ring member with a slow line
and no record was paid an elevenfold claim in a fresh swarm, of 5.5 copies in one and of one copy in the other. Such a claim looks like a fast line's, and the swarm's downloads cover it. This is the known limit of estimation
in a ring's first swarm. If the test fails on that check after a change to the planner, compare several seeds before and after the change.

`TestConvictionsLandOnlyWhereNoReportIsMissing` has the same check, and a change to the slack drew it past the limit, at 8.3%. All of that was one claim of a member that had sent a good piece, which the change does not concern.
On seeds 1 to 16 the check failed 5 times before the change and 8 times after it, with means of 4.5 and 4.8%. It now plays 800 members in place of 200, with the same seed and limits. Seeds 1 to 10 then give 0.04 to 3.5%.
The check of that change found that the test was not wrong, since such pay is an open bug. Later fixes had drawn the run of 200 members within the limit again, so it is back beside the larger one.
