# N73: one token kept out others' large requests

**Found by** the tester of guards and the staff API.

**How it showed.** Eight stalled uploads of one witness machine had 25 of 25 imports refused.

**Cause.** The room for bodies had no share for each token. Neither had the rooms for replies and for torrent files.

**Fix.** All use one rule: a token gets more only while it has less than would be left. Witnesses' large bodies have room apart from the site's.

**What failed.** A body without a length counted as 64 MiB, so a token's third small chunked upload got 503. It now takes its room as it comes.

**Test.** `TestChunkedBodiesTakeOnlyTheRoomThatTheyNeed`, `TestOneTokensStalledBodiesKeepNoOthersOut` and `TestOneTokensStalledReadersKeepNoOthersOut`.

**Cost.** One token can send two bodies of 64 MiB at once, and not four, and make 24 large pages, and not 32. Several tokens together can make up to twice as many large replies as before.
