# F12: with `seq`, the order of arrival changes the total

**Found by** the tester of the clients.

**How it showed.** Three announces gave 150, 50 or 0 MB, by which came first. A `downloaded` that fell behind a gap gave 220 MB of upload for 120.

**Cause.** The first to arrive was the base, and lower numbers were duplicates. A fall of either counter behind a gap reset both. Whether `downloaded` was on the disk was judged against the newest announce to have arrived.

**Fix.** From level 3 the base is the lowest number, whenever it comes. A fall of `downloaded` alone behind a gap resets nothing, unless `left` shows progress and no piece has failed, and then only `downloaded`. Each step keeps its own `left`.

**Cost.** A peer whose number 1 never comes keeps a few steps in its record. A client whose `uploaded` falls with no start at all still depends on the order, since a lost start must count: `TestKnownBugAFallOfUploadedBehindAGapOpensARun`.
Numbers 1, 2 and 4 with 0, 100 and 50 bytes are 150 if number 3 is a start that never arrives, and nothing that has counted is taken back. No fix is possible but to open a run at every fall, which would count a run twice wherever `uploaded` dips.

**Tests.** `TestWithSeqAnyOrderGivesTheSameTotal` in `internal/core/torrent`.
