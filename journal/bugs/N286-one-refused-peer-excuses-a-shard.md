# N286: one refused peer excused every cheat of its shard

**Found by** the tester of [the notes of overloads](refused-leechers-make-their-seeders-suspect.md), which brought it.

**How it showed.** Past the memory budget, a faker claimed 14,400 MiB on twelve torrents, and kept having an announce for a thirteenth refused. Its bytes were held, but it stayed good.

**Cause.** Any member can have a new peer refused then, and the note covered the whole shard.

**Fix.** Refusals for memory have their own spell and note, which names their torrents by a 16-bit hash. That bounds the state to 65,536 entries for each shard, just when memory is short. The faker now turns suspect.
A named torrent is excused for the whole spell. A spell for each torrent would miss a lone leecher that backs off.

**Test.** `TestAShortageOfMemoryExcusesOnlyTheRefusedTorrents` and `TestAShortageNamesEachTorrentOfItsSpellUntilThatIsNoted`.

**Cost.** A command and a snapshot section at level 5. A torrent that shares a refused one's short hash is excused too.

**Open.** A faker that has a second client refused on each torrent that it claims on is still excused there. `TestKnownBugAFakersOwnRefusedPeerExcusesItOnThatTorrent` shows it. Noting the refused member would leave that only to fakers with a second account, and was not built.
