# An inflater passed for a swarm's only first seeder

**Found by** the developer who mended the inflater that announces first.

**How it showed.** Five seeders came before 17 leechers. Four announced once more with no upload, after the first leecher had come. The fifth sent one copy and claimed twelve. It was paid as the swarm's first seeder, and the others lost as much.

**Cause.** An idle seeder makes no claim, so the scorer took a seeder's arrival from the start of its first claim. An idle announce moves that start.

**Weighed.** Letting any later seeder unseat the first would let a faker do so by joining a release at any time.

**Fix.** From level 3 the shard records whether the swarm's first leecher found more than one member seeding. If so, any uploader that has downloaded nothing counts as one that may have been there.

**Cost.** Three flags, in bytes that were there. A true first seeder loses its favour if an idle seeder was there before the leechers, and a third claims upload without a download. The idle one could already do that by a claim of its own.

**Tests.** `TestAnInflaterDoesNotPassForTheOnlyFirstSeeder` and `TestLateSeedersDoNotUnseatTheOnlyFirstSeeder` in `internal/core/score/v2`.
