# N53: storage draws that nobody tried cost upload credit

**Found by** the tester of verdicts and credit, on real processes.

**How it showed.** A seeder of a torrent without its file got 0 of 500 backed MiB, waiting for a piece that no witness can ask for.

**Cause.** Lapsed draws counted as having shown nothing. And a shard learnt that a torrent lacks its file only for storms and free downloads.

**Fix.** Only failed draws count, and open ones that the member has missed. At first all open draws did, even if they only waited for their turn. The leader now tells each seal, from the directory, which torrents can have no audit.

**Test.** `TestDrawsThatNobodyTriedShowNothingAgainstAMember` and `TestOpenDrawsCountAgainstAMemberOnlyOnceItHasMissedThem`.

**Cost.** A faker on a torrent without its file is treated as on a site without witnesses. Four open draws still count if no machine can dial the member's address, since a faker in an address family that no machine has would otherwise keep the slack.

**Open.** `TestKnownBugDrawsThatNoMachineCanDialCountAgainstAMember` shows that last case.
