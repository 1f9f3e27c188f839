# F29: after a recheck the record keeps the old `left`

**Found by** the tester of the clients.

**How it showed.** A client whose file was put in place seeded for 36 s and earned no time. One that lost its data made no snatch, and earned time as a partial seed.

**Cause.** `left` moved only with the counter's newest announce, and a resume with zeros is not that until bytes follow.

**Fix.** From level 3 the record keeps what the peer last said that it lacks, apart from what the counter needs. A new start sets it, and so does the first start after a `stopped`. A repeat may only lower it.

**Cost.** A replayed first start after a `stopped` shows the old `left` until the next announce.

**Tests.** `TestARecheckChangesWhatAPeerLacks` in `internal/core/torrent`.
