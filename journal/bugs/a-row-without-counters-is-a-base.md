# A row of Ocelot without counters was taken for a base of zero

**Found by** the fourth tester of the clients and connectors, as a lead.

**How it showed.** Ocelot writes only the times of a peer whose counters have not changed. If the row is missing then, as after its queue has overflowed, it is made anew with zeros.
The move took those for the client's counters. So its next announce was charged and claimed the whole run again.

**Fix.** The move leaves out a row with no client, no address and no counters. The peer's next announce is its base, as for any peer that is new to the tracker.

**Cost.** What that peer moves between its last announce to Ocelot, at which it was idle, and its first to the cluster is not counted. The site has no record from which to know it.

**Test.** `TestARowOfOcelotWithoutCountersIsNoBase` in `internal/endtoend`.
