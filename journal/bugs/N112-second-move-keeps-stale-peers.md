# N112: a second move kept the first one's peers

**Found by.** The tester of the clients and connectors.

**How it showed.** A move was killed, the old tracker served again, and the site moved later. A client whose row had been reaped meanwhile had 5,000 MiB claimed again. Another got a second snatch.

**Cause.** An import replaces only the rows that it brings, and the site no longer had these.

**Fix.** Setting `loading` issues an unlisting, which reaches every torrent shard once and in order. The shard drops the records that were only imported, ignores those in its cold log, and refuses the late parts of earlier imports. The request returns only when all shards have it.

A command of its own from the API was rejected: a paused node could have sent it after the next move's peers. An unlisting gets its ticket in the entry that sets `loading`.

**Test.** `TestASecondLoadVoidsThePeersOfTheFirst`.

**Cost.** Each shard walks all its swarms in one command, while every announce is told to try again. Whoever sets `loading` again must import the peers again.
