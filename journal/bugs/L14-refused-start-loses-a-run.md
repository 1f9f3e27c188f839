# L14. On full cores a refused `started` lost a run of aria2 and libtorrent

**Found by** the tester of clients and connectors, with real clients. The review found the gate's part by reading.

**How it showed.** While a starved node refused a third of its load, 16 of 32 totals were low. Neither client sends `stopped` after a start that was refused.

**Cause.** Only `stopped` and `completed` were shed last. The gate also took the lull between two bursts of late replies for health, and grew its pool.

**Fix.** A `started` that a port marks as surplus is served, and a later routine announce or scrape is refused in its place. So as much is shed as before. The gate gives starts up to a quarter more places, and holds its size in a lull while the node has a surplus.

**What failed.** Holding the size in every lull cost up to a quarter of the acknowledgements behind a route whose delay varies from 0 to 1.5 s, and failed `TestARouteThatMakesTheGateShedCostsFewAcknowledgements`. Sparing every start would leave nothing to shed in a storm, where the kernel would then drop stops too.

**What remains.** Starts are still refused once the surplus is more than all routine announces, after the first 256.

**Tests.** `TestRoutineAnnouncesAreRefusedInThePlaceOfStarts`, `TestStartsAreShedAfterRoutineAnnounces` and `TestLateRepliesInBurstsKeepAStarvedNodesPoolSmall` in `internal/frontend/admit`, and `TestOnlyEventsOfASurplusAreServed` in `internal/frontend`. In the tester's script all 32 totals are right, with a third of the flood refused.

**Cost.** Routine announces are refused sooner while many clients start.
