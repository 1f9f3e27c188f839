# R1 and R96. The simulator reported a double vote that was none, and counted no demotions

**Found by** a run of 10,000 seeds, and traced by the tester of replication.

**How it showed.** Seeds 1630, 5575 and 7018, and splitting seed 100588, failed with two votes of one node in one term. The same run counted no voter as demoted or removed.

**Cause.** The check was wrong. A voter was killed while it wrote its vote, which was then neither kept nor sent, and Raft allows another. The check took a torn write for a synced one. It also looked only at writes, so it missed a vote that is sent before its sync.
A joint change counted only its first step, which in a swap is the promotion. So the faults that wait for a demotion or a removal never struck a swap.

**Fix.** A vote binds once it is synced, found at a start, or sent. Every step of a change is counted and logged.

**Test.** `TestAVoterThatIsKilledInMidVoteVotesOnce` in `internal/faultsim`. Two new planted bugs must fall to it: a vote sent before its sync, and one that a restart forgets. `TestSeedsThatOnceFailed` keeps the four seeds.

**Cost.** None.
