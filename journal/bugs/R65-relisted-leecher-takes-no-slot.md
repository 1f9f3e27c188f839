# R65: a leecher that is listed again takes no slot

**Found by.** The developers, who had documented it as a limit.

**How it showed.** In 1 of 12 restarts of a leecher, its download took no slot until the next census.

**Cause.** A node that sees a member listed tells its home nothing. If a `stopped` and then a census came before that node's announce, the home left the shard out.

**Fix.** Under the rule `CensusOutlastsStops`, a census also names the members whose last download in the shard ended within the life of a reservation. Telling the home of every leecher's announce was rejected, since that adds a write to each.

**Test.** `TestACensusKeepsALeecherThatIsListedAgain`.

**Cost.** A new section in a shard's snapshot, with the members whose downloads ended in the last 10 s.
