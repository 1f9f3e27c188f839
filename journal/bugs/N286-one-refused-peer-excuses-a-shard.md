# N286: one refused peer excused every cheat of its shard

**Found by** the tester of [the notes of overloads](refused-leechers-make-their-seeders-suspect.md), which brought it.

**How it showed.** Past the memory budget, a faker claimed 14,400 MiB on twelve torrents, and kept having an announce for a thirteenth refused. Its bytes were held, but it stayed good.

**Cause.** Any member can have a new peer refused then, and the note covered the whole shard.

**Fix.** Refusals for memory have their own spell and note, which names their torrents by a 16-bit hash. That bounds the state to 65,536 entries for each shard, just when memory is short. The faker now turns suspect.
A named torrent is excused for the whole spell. A spell for each torrent would miss a lone leecher that backs off.

**Test.** `TestAShortageOfMemoryExcusesOnlyTheRefusedTorrents` and `TestAShortageNamesEachTorrentOfItsSpellUntilThatIsNoted`.

**Cost.** A command and a snapshot section at level 5. A torrent that shares a refused one's short hash is excused too.

**The faker's own second client.** That still excused it on each torrent where it was refused. A note now names the member if only one was refused. Nobody's download backs its own upload, so such a refusal explains at most what the others claim.
The scorer therefore excuses a period only while its gap is within twice that. The factor leaves room for honest noise.
At first we only asked whether anybody else had uploaded, so one other seeder brought the excuse back. Excusing all but the refused member was rejected, since it would blame an honest member for what the others sent to its refused client.

That costs a member's id for each noted torrent, a section of the inputs and a flag in the scorer's state. Where the refused member also lies, the others are judged as in any swarm with a hidden leecher.
The tests are `TestAFakersOwnRefusedPeerDoesNotExcuseIt`, `TestAFakersOwnRefusedPeerDoesNotExcuseItBesideOtherUploaders`, `TestWhatARefusedPeerMayHaveDownloadedBlamesNobody` and `TestAShortageNamesATorrentsOnlyRefusedMember`.

**Open.** An accomplice's refused peer excuses the faker, whose bytes stay held. `TestKnownBugAnAccomplicesRefusedPeerExcusesAFaker` plays that and an honest seeder whose leecher is refused, and the shard is told the same bytes in both.
So it is with a faker's own refused peer beside others who claim at least half as much as it invents.
