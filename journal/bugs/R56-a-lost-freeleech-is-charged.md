# R56: a freeleech that a restore lost was charged (fixed, unless nobody knows of it)

**Superseded.** From feature level 6 [a download across a restore is free](../free-across-a-restore.md).

**Found by** a tester of the operator's tools.

**How it showed.** A site repeated both the start and the end of a lost freeleech, and the download was charged in full. A bridge did not repeat one that had ended.

**Cause.** The charge went only by the multiplier at the end of the move, or by the announce's own if that came later. The site's tables forget a freeleech when it ends.

**Fix.** From feature level 5 it goes by the lowest that the directory has had since the backup. Once a discount has ended during the move, the charge also waits for that lookup for clients that are first heard later.
Each pass of a bridge notes the discounts of torrents, members and the site in `lanternhold_discounts`. During the move it sets, and at once sets back, those that it saw after the backup.

**Test.** `TestADownloadUnderALostRuleIsChargedByTheRuleThatTheSiteRepeats`, `TestARepeatedFreeleechCoversAClientThatIsHeardAfterTheMove`, and with real processes `TestAFreeleechThatEndsBeforeARestoreStaysFree`. The sitewide discount is no longer set and set back, because of [N703](N700-N705-the-fixes-of-restores.md#n703s-race).

**Cost.** The whole download across the restore is free, however short the freeleech was, and so is any announce between the bridge's two requests. Settling needs the directory to answer.
The bridge has one more table, whose standing discounts it reads in each pass. Each repeated discount is two entries in the audit log.

**What failed.** Deferring every charge across a restore made each wait for the directory, also where no rule was lost, and seven tests showed that.

**Left.** A rule that nobody saw has a twin: there is no bridge, or the freeleech fell between two of its passes.
We know no remedy for it, since nothing that outlives the restore has a record of that rule. Leaving every download across a restore uncharged would undercharge all the others, and was not tried.
