# Circles counted swarms again, and gave a faker's bytes to a bystander

**Found by** the tester of the console.

**How it showed.** Three torrents read as 23 swarms. A newcomer that downloaded 15 MB was said to have taken 600 MB from a faker.

**Cause.** A taker remembered its last two swarms, and a whole claim was shared among the downloaders whatever they took.

**Fix.** A taker remembers 64 swarms, and gets no more of a claim than it can have received.

**Cost.** Each member's list starts again at its first claim under level 3. A member's record grows by a few bytes for each such swarm.

**Test.** `TestACircleCountsEachSwarmOnce` in `internal/core/judge/v2`, and `TestATakerIsGivenNoMoreThanItTook` in `internal/core/score/v2`. The console's page was not looked at again.
