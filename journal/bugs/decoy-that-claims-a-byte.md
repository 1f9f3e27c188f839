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

**Tests.** `TestADecoyThatClaimsUploadKeepsNoTriplerFromItsBets` and `TestARiseUnderTheTriedIDOrEndpointEndsATrial` in `internal/core/torrent`.

## The small rise under the cheat's own id (open in part)

We had listed the cheat that follows each announce with a second one as never convicted, from a unit test of one trial. That was wrong. The next trial opens at the second announce as soon as the planner
assigns it, and the cheat cannot know when that is (`TestATriplerThatAnnouncesAgainAtOnceEndsOnlyItsFirstTrial`). We ran stock libtorrent seeders of eight torrents behind tripling relays, with six witness machines and a staff order.

| the relay also claims 32 bytes | at an interval of 5 s | of 16 s |
| --- | --- | --- |
| Never | Convicted in interval 7 | 6 |
| 2 ms after each announce | 7 | 7 |
| 150 ms after | 7 | 8 |
| A fifth of an interval after | 21 | 10 |
| Just before each announce | Suspect; it passed its last 100 trials | The same |
| Ten times a second | Suspect; it ended 81 of its last 100 before the request | |

**A referral was tried for the last two, and failed.** The rule was a run of trials that a rise ended before their request. It never fires for the cheat that claims its 32 bytes first. Honest members have such runs when the witness cannot
reach them and they upload meanwhile: among 400 in two days of `hard`, nine had three or more in a row and one had seven.

**No rule can refer these cheats and no honest member.** A cheat can claim the true t, and the other 2 t in its next announce. An honest client sends the same two announces if an enemy reads the first on the site and downloads 2 t
without announcing. A cheat that claims a little every few seconds equals an impatient honest client with such a leecher. The witness sees the same in each pair. A floor on the rise, or withholding the task for a moment, only moves the cheat to the first form.
It earns nothing, since no download backs the rest.

`TestKnownBugACheatThatSplitsItsClaimsPassesEveryTrial` and `TestKnownBugACheatThatKeepsAnnouncingEndsEveryTrial` are expected to fail.

**At level 4** these cheats [go to staff](../claims-without-a-bet.md). See `trial_tail_test.go`.
