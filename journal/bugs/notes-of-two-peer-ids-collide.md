# Past the quota, the notes of two peer ids could collide

**Found by** the fourth tester of the record, with scripted requests on real processes.

**How it showed.** A replay counted again, for 330 MiB of 300, as in the release 79328b7.

**Cause.** A record found its notes of former peers by a hash of 31 bits.

**Fix.** From level 3 a note has 16 more bits, above the key in the same varint. So older histories decode as they did. A record that level 2 has already given to a second peer goes on with 31 bits until it expires, since its old notes must be found.

**Cost.** Two bytes for each change of key in such a history, which has 128 KiB. Two of 10,000 notes still collide about once in three million histories, against once in 40.

**Test.** `TestNotesOfTwoPeerIDsDoNotCollidePastTheQuota` in `internal/core/torrent`.
