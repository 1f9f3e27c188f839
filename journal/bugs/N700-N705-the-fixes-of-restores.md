# N700 to N705. Six faults in the fixes of restores

**Superseded in part.** From feature level 6 [a download across a restore is free](../free-across-a-restore.md), and no edit repeats a snatch.

**Found by** the tester who attacked the fixes of [R56](R56-a-lost-freeleech-is-charged.md), [N166](N166-snatches-after-a-restore.md) and [N550](N550-download-that-a-restore-lost-whole.md), each on real processes.

| bug | how it showed | cause | fix |
| --- | --- | --- | --- |
| N700 | A torrent that was uploaded or changed in the lost time showed two snatches for one. | The bridge sent the site's count with its row, and the client then reported the snatch again. | A pass sends no counts during a restore's move, unless the backup is of the first load. |
| N701 | A repeated freeleech ended after the move, and a client that was heard later paid for free bytes. | Only the end of a discount during the move made later charges wait for the lookup. | Any change of a multiplier of download during the move does. |
| N702 | The same, if the cluster was backed up and restored again first. | A restore forgot the earlier one's discounts. | It keeps them if its backup is from that move, or from within two intervals of its last change. |
| N703 | The bridge undid a sitewide multiplier that staff had set during its pass. | It set back what it had read when the pass began. | The directory repeats it in one command, as told below. |
| N704 | A restore that was tried again with a newer backup unlisted live seeders. | The rows that the bridge had ended after the first try passed for stops. | It notes those in `lanternhold_ghosts`, and believes only a later end. |
| N705 | Any later move switched the last month's discounts on and off. | The bridge took every move of a restored cluster for the restore's. | The policy shows `after_restore`, and all that the bridge repeats goes by that. |

**What is left.** A torrent that is edited after the move, and before its client is heard, still gets the site's count (N700). A client that is silent for two intervals between two restores still pays (N702).
These are `TestKnownBugAnEditJustAfterARestoreCountsALostSnatchTwice` and `TestKnownBugAClientThatIsSilentBetweenTwoRestoresLosesARepeatedFreeleech`.

**Tests.** `TestARepeatedFreeleechCoversAClientUntilItIsHeard` in `internal/core/torrent`. `TestARestoresMoveAddsNoSnatchAndALaterOneRepeatsNoDiscount` and `TestARestoreThatIsTriedAgainWithANewerBackupKeepsItsPeers` in `internal/endtoend`. The first of those fails if the bridge takes every move for the restore's.

**Cost.** A lost snatch whose client has stopped is missing from a changed torrent's count, as it is from any other's. After two quick restores, a download that began between them also gets the first one's discounts. The bridge has one more table.

## N703's race

The first fix read the multiplier just before each write, and set back only its own. That still lost a change by staff between the read and the write, and one to the very multiplier that the bridge repeated.
The repetition of the standing multipliers had the same race. A conditional write would have ended only the first kind, since it cannot tell staff's 0 from the bridge's.

**Fix.** `PATCH /v1/settings` takes `lost_up_percent` and `lost_down_percent`, which the directory sets only if nobody has since the restore. `lost_discount_percent` notes a discount among the edits, and sets nothing.
The bridge so has nothing to set back, and the two marks that told its successor to do that are gone. No announce is free between two requests for the sitewide multiplier any more.
Such a discount begins and ends in one millisecond, which the search for the lowest charge had passed over.

**Tests.** `TestABridgeLeavesAMultiplierThatStaffSetDuringItsRepetition` holds the bridge's request while staff write, and all three of its cases fail without the fix. `TestLostMultipliersYieldToStaffs` and `TestALostDiscountKeepsNoActFromBeingUndone` are in `internal/core/directory`.

**Cost.** The API has three more fields, and a log entry that uses them needs feature level 5. Snapshots and history keep their format.
