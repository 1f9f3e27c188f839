# N53: storage draws that nobody tried cost upload credit

**Found by** the tester of verdicts and credit, on real processes.

**How it showed.** A seeder of a torrent without its file got 0 of 500 backed MiB, waiting for a piece that no witness can ask for.

**Cause.** Lapsed draws counted as having shown nothing. And a shard learnt that a torrent lacks its file only for storms and free downloads.

**Fix.** Only failed draws count, and open ones that the member has missed. At first all open draws did, even if they only waited for their turn. The leader now tells each seal, from the directory, which torrents can have no audit.

**Test.** `TestDrawsThatNobodyTriedShowNothingAgainstAMember` and `TestOpenDrawsCountAgainstAMemberOnlyOnceItHasMissedThem`.

**Cost.** A faker on a torrent without its file is treated as on a site without witnesses.

**Later.** Draws that no machine could dial at first still counted, and now do not (`TestDrawsThatNoMachineCanDialShowNothingAgainstAMember`). So a faker in an address family that no machine has keeps the slack beside other waste, though not where the books are exact without it.
`TestAMemberThatStorageAuditsNeverReachCountsAsAskedInVain` had required the bug. Its draws are now dialled in vain, and its checks are the same.
