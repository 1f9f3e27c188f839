# N751: bytes that wait at the switch to level 5 need a further announce (open)

**Found by.** The tester who checked a record against the promises, with an upgrade in its middle.

**How it showed.** A client with `seq` lost a stop and a start under level 4, reported 30 MiB of its new run, and was never heard again. Those bytes did not count after the switch, where the same requests just after it were exact.

**Cause.** Only an announce notes a wait. Level 4 counted such bytes at their client's next announce, and still does that for these.

**What failed.** We had the switch look through all accounts and note their waits. The bytes still did not count, since level 4 has kept no multipliers for them, and a shard learns those only from an announce. A guess could pay a neutral torrent's upload or charge a freeleech. Counting them as neutral would take their credit from every client that does announce again.

**Test.** `TestKnownBugBytesThatWaitAtTheSwitchToLevel5NeedAFurtherAnnounce`.

**Cost.** Nothing was changed.
