# A decoy that claims one more byte ends every trial (F49 again)

**Found by** the tester of the last fixes. 6e0bcbe reopened it, and release 79328b7 does not convict this cheat either.

**How it showed.** A tripler followed each announce with a seeding decoy's, which claimed one more byte and named a dead port. After 100 closed audits it was `suspect` with no referral. Its fake bytes stayed held.

**Cause.** A trial opens at the real peer's announce, and `HearTrial` ends it at the member's next rise under any peer id. The decoy's byte follows at once, before the witness has polled.
The first guess was that the decoy is dialled, since `compareAudited` prefers the peer whose counters changed last. That can happen too, but in the test the trial names the real peer.

A decoy that announces just before the real peer was dialled every time.

**Fix.** From feature level 3 the trial's secret seed draws the peer among those that seed and claim upload, and later trials stay with one that has shown an excess. Only a rise under that peer's id,
or at one of its endpoints, ends the trial. The tester's cheat is then convicted, after 48 closed audits.

**The bound stands.** The seed is drawn apart from the length, and the choice is made before the request, so it is part of the past that the null hypothesis is given. C is still one client's first rise after the opening.
The site shows every rise, so the danger is a rise that holds t and ends nothing, after which an enemy could feed the tried peer a multiple. The request goes to the tried endpoint, so whoever
claims it has that endpoint or that peer id, or holds the member's address and port under another name, which the assumptions exclude. A client that changes both id and endpoint leaves a missing trial, which is a lost bet.

**Cost.** With k decoys, one trial in k + 1 reaches the cheat until one has. A swarm is left alone for 48 intervals after three that reach nobody.

**Still open.** The cheat can send the small rise under its own id. Up to that announce it equals an honest client with two URLs and some outside traffic. Once a witness can have had the task, that rise may hold t, and after it t may be known,
so no later claim can be a bet. A floor on the rise only moves the cheat to 32 bytes. It earns nothing by this, like a proxy that inflates late.

This is less than a proof, as a tester pointed out. A shard that withheld the task for a moment could take an earlier rise, such as the known test's, for the opening. The cheat would then wait that moment, or announce continually,
so we did not build it. The argument rules out only a conviction of that cheat. A referral after many trials that end before their request is untried.

**Tests.** `TestADecoyThatClaimsUploadKeepsNoTriplerFromItsBets` and `TestARiseUnderTheTriedIDOrEndpointEndsATrial` in `internal/core/torrent`. `TestKnownBugACheatThatAnnouncesAgainAtOnceEndsEveryTrial` is expected to fail.
