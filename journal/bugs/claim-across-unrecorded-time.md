# After a restore or a move, honest seeders turned suspect

**Found by** the tester of the operator's tools, and for the move also the tester of the clients.

**How it showed.** Five of five seeders turned suspect, with the upload since the backup, or since their last announce to the old tracker, held.

**Cause.** Their leechers had reported where this cluster never heard them, and nothing told the scorer.

**Fix.** In a period with a claim across an outage of a grace or more, what is unbacked counts as explained, and tells no record anything against its member. The first version asked for a whole interval and spared only that claim's member, and a new tester made suspects past both limits. A restore leaves such an outage in the log, and an import is treated as the end of one.

**The bytes stay held, so this is half a fix.** Nothing that the cluster has tells such a claim from a faker's: both are a rise in one counter, with no download behind it. Paying would let anyone mint credit after each restore, move or outage, and credit cannot be taken back. A pardon pays them.

**Cost.** Cheats who lie only during outages are no longer suspect for it. That also [had them paid](a-record-pays-for-lies-in-outages.md), which is fixed.

**Test.** `TestAClaimAcrossAnOutageIsHeldAndBlamesNobody` in `internal/core/score/v2`, and `TestAnImportedPeersFirstClaimReachesIntoUnrecordedTime` in `internal/core/torrent`. `TestKnownBugUploadWhoseDownloadWasLostStaysHeld` shows the rest.

A restore that lost less than a grace needed [a fix of its own](a-fresh-restore-blames-seeders.md).
