# Keeping level 1 exact while level 2 is built beside it

Until a cluster switches, old and new replicas apply one log. A difference of one byte in a snapshot is then a fork, and nothing in the old release would notice.

Two ways were considered. One copies all three state machines into a frozen tree and converts at the switch through a snapshot. That keeps level 2 free of branches,
but doubles about 9,000 lines that every query and API route would have to choose between. The other freezes only the counter, the scorer and the judge, and
branches on the policy's level elsewhere. We chose the second, which needs a guard against a branch that somebody forgets.

The guard is two logs that 36a7eba applied, with digests of every group's snapshot and archive each 500 commands (`TestLevel1AppliesALogAsTheSecondReleaseDid`).
One is a simulated community with audits and a faulty network. The other is random disorder over more than a horizon, in the first release's formats. The first
recording had a million commands, nearly all idle ticks, and took 6 s. Keeping only the tick before each other command leaves 42,000 commands, 0.8 MB and 0.2 s,
with the same coverage (52% of the core's statements). The logs hold the findings that the old scorer proposed, so the scorer itself is pinned by its own corpus.

A snapshot's format version is the feature level, and the coder carries it (`codec.Coder.AtLevel`), so that nested values need no version of their own.

## Level 2, once it was released

The same guard holds level 2 (`TestLevel2AppliesALogAsTheThirdReleaseDid`). A copy of 79328b7 that wrote down each command it applied recorded four logs: a simulated community with cheats, thieves
and outages, a simulated storm, real nodes under disorderly announces and writes, and the demo with real witnesses. The unchanged release then wrote the digests. Before each acceptance of findings the
test also scores the shard's sealed windows, so the same logs pin the scorer. With the switch from level 1 they reach 70% of the core's statements, measured before the community's log was cut from 5.3 to 2.2 MB.

Level 3 copies nothing. The scorer and the judge branch on the level of the recorded policy.

## Level 3

`TestLevel3AppliesALogAsTheFourthReleaseDid` has five logs, recorded by a copy of 2b0a0042 and digested by the unchanged release. Four are of the kinds above. The fifth is new: 3,892 short logs, sampled from all that the release's own tests gave to any state machine.
It takes 0.9 MB, and with it the logs reach 95% of the old counter's statements, 82% of the windows' and 76% of the core's. A whole simulated community took 16 MB, so only the first half of one torrent shard is kept. The test takes 3 s.

## Level 4

`TestLevel4AppliesALogAsTheFifthReleaseDid` has the same five kinds, recorded by a copy of fcb8111c and digested by the unchanged release. Its 2,461 short logs come from that release's tests of the core and the API. Of the four long runs, it keeps the start of the largest group of each kind. Together they take 5.3 MB and 2 s.

## Level 5

`TestLevel5AppliesALogAsTheSixthReleaseDid` has those five kinds and a sixth, a community in which every release is freeleech, since level 6 changes how free downloads back uploads. A copy of 450a7c56 recorded them, and the unchanged release wrote the digests. Its 2,150 short logs are the first 24 KiB of up to six state machines from each of that release's tests of the core and the API. Together they take 6.8 MB.

## Level 6

`TestLevel6AppliesALogAsTheSeventhReleaseDid` has the same six kinds. A copy of cd65eb5f recorded them, and the unchanged release wrote the digests. Its 3,060 short logs are the first 6 KB of up to two state machines of each kind from each of that release's tests of the shards, the planner, the pipeline and the API. The simulated runs recorded no member shard, so only the real nodes' logs and the short ones pin the ledger. Together they take 3.5 MB.
