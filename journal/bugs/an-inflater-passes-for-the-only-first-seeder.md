# An inflater passes for a swarm's only first seeder

**Found by** the developer who mended the inflater that announces first. Release 79328b7 has it too.

**How it shows.** Five seeders came before 17 leechers. Four announced once more with no upload, after the first leecher had come. The fifth sent one copy and claimed twelve. It was paid as the swarm's first seeder, and the others lost as much.

**Cause.** An idle seeder makes no claim, so the scorer takes a seeder's arrival from the start of its first claim. An idle announce moves that start.

**Tried, and undone.** The shard recorded whether the swarm's first leecher found more than one member seeding. If so, any uploader that had downloaded nothing counted as one that may have been there.
The tester of the changes showed on real processes that this harms an honest uploader, which the release pays in full. Beside one other early seeder, a late faker cut its credit from 14 copies to 6, and five leechers that inflate cut it to 4.
The four honest seeders beside the inflater were still paid nothing there.

Recording just who had been there would keep the late faker out. It would not mend the second case, in which the other seeder really was there and sent three copies.

**Tests.** `TestKnownBugAnInflaterCanPassForTheOnlyFirstSeeder` in `internal/core/score/v2` is expected to fail. `TestLateSeedersDoNotUnseatTheFirstSeeder` fails with the rule that was undone.

**At level 4** the test that was expected to fail here is an ordinary one: see [rivals](../rivals.md).
