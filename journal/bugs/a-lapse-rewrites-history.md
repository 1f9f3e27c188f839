# The lapse of an old leecher rewrote UNIT3D's history

**Found by** reading. UNIT3D's `AutoFlushPeers` changes only `active` at a lapse.

**How it showed.** A member's first client fell silent as a leecher, and its second finished the download and stopped. When the first lapsed, `history` got back its `seeder = 0`, its `agent` and its `client_` counters.

**Cause.** Every row of the peer changes was written as if it were the member's latest announce. The end of a refused peer had the same mistake.

**Fix.** A peer that has ended, and was last heard before `history.updated_at`, leaves those columns to the later one. The site's jobs never move that time.
A row that a transfer has made may be dated after its announce, so one without an agent is always written.

The tester of the change showed that a member's only client then passed for an earlier one in the hour that the database's zone skips, which is stored as its end. Its `stopped` left `seeder = 0`.
The times are now compared as they are stored, and one in the future counts for nothing. `TestAnHourThatTheDatabasesZoneSkipsStopsNothing` shows it.

**Cost.** A page of peers has one more statement.

**Test.** `TestTheLapseOfAnEarlierPeerLeavesHistoryToTheLatest`. It feeds a real bridge and database with scripted peer changes, so that it need not wait for a lapse.
