# R56: a freeleech that a restore lost was charged (fixed in part)

**Found by** a tester of the operator's tools.

**How it showed.** A site repeated both the start and the end of a lost freeleech, and the download was charged in full.

**Cause.** The charge went only by the multiplier at the end of the move.

**Fix.** From feature level 5 it goes by the lowest that the directory has had since the backup.

**Test.** `TestADownloadUnderALostRuleIsChargedByTheRuleThatTheSiteRepeats`.

**Cost.** The whole download across the restore is free, however short the freeleech was. Settling needs the directory to answer.

**Open.** A rule that nobody repeats has a twin, unless a bridge saw it. A bridge does not repeat one that has ended. Nor is a client covered that is first heard after the move (`TestKnownBugARepeatedFreeleechMissesAClientThatIsHeardAfterTheMove`).
Deferring every such charge mended that, but four tests of backups failed, since they expect the charge with the announce, and we took it back. It would need those tests to settle charges as a node does.
