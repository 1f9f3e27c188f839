# K18: a hybrid's second hash counts as a torrent of its own

**Found by.** The developers, from libtorrent's announces.

**How it showed.** A site that registered both hashes had every byte counted twice.

**Cause.** The directory looked for a row before it looked among the hybrids.

**Fix.** A hash that is known as a hybrid's second is answered that all is well and counts nothing, in announces, imported peers and backtests, even if it has a row. From level 3 an import that would give it a row is refused. A row that it got before may be imported again, so that the same file can be loaded twice. A site that gives neither the file nor `info_hash_v2` still has that hash answered `unregistered torrent`: an announce does not name the other hash, and one cannot be computed from the other.

**Cost.** One map lookup for each announce.

**Test.** `TestAHybridsSecondHashIsNoTorrentOfItsOwn`.
