# N423: a torrent of unknown size was judged as one byte long

**Found by** the tester of clients and connectors, on real processes.

**How it showed.** A site called about a new torrent before it had committed the row or stored the file. A member snatched it at once, and its honest uploader turned suspect.

**Cause.** An import's line needs a size, so the bridge gave 1 until its next pass. A download then backed two bytes.

**Fix.** Announces carry no size for a torrent without a file whose line has that stand-in, and the scorer already allows for that. Letting a line say 0 was rejected, since earlier releases refuse it and their bridges would still send 1.

A storm that began meanwhile kept the wrong size, and paid a faker 60 copies. It now begins with the stand-in and follows the real size. The two halves of this fix first cancelled each other, since no storm began without a size.

**Test.** `TestAStormFollowsACorrectedSize` and `TestAnUploaderIsPaidForATorrentWhoseSizeIsNotKnownYet`.

**Cost.** Until the size is known, a charged download can back more than two copies.
