# N286: one refused peer excused every cheat of its shard

**Found by** the tester of [the notes of overloads](refused-leechers-make-their-seeders-suspect.md), which brought it.

**How it showed.** Past the memory budget, a faker claimed 14,400 MiB on twelve torrents, and kept having an announce for a thirteenth refused. Its bytes were held, but it stayed good.

**Cause.** Any member can have a new peer refused then, and the note covered the whole shard.

**Fix.** Refusals for memory have their own spell and note, which names their torrents by a 16-bit hash. That bounds the state to 65,536 entries for each shard, just when memory is short. The faker now turns suspect.
A named torrent is excused for the whole spell. A spell for each torrent would miss a lone leecher that backs off.

**Test.** `TestAShortageOfMemoryExcusesOnlyTheRefusedTorrents` and `TestAShortageNamesEachTorrentOfItsSpellUntilThatIsNoted`.

**Cost.** A command and a snapshot section at level 5. A torrent that shares a refused one's short hash is excused too.

**The faker's own second client.** That still excused it on each torrent where it was refused. A note now names the member if only one was refused, and a window in which nobody else uploads is then not excused, since nobody's download backs its own upload.
That costs a member's id for each noted torrent. The tests are `TestAFakersOwnRefusedPeerDoesNotExcuseIt` and `TestAShortageNamesATorrentsOnlyRefusedMember`.

**Open.** An accomplice's refused peer excuses the faker, since an honest seeder's refused leecher sends the same: see `TestKnownBugAnAccomplicesRefusedPeerExcusesAFaker`.
So does its own beside other uploaders. They may have served that peer, and excusing all but the refused member would put their gap on it.
