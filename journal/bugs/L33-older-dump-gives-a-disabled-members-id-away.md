# L33. An older dump gives a disabled member's id away

**Found by** the tester of the bridges' fixes, on real processes. It is what J55's fix left.

**How it showed.** A dump from under the bridge of 0.7.0 was loaded after a member had joined, downloaded 16 MiB and been disabled. The bridge ran, and the next newcomer got that id and that download.

**Cause.** Such a dump has no mark of the highest id, and without one `unknownMembers` took every disabled or erased member for known. The example had the same fault: a dump without its table `lanternhold_loaded` passed for a first load.

**Fix.** Those members are checked like all others, against the table's counter and against the row that has their id. An erased member, or a row without a passkey, leaves nothing to compare. Such a row counts as a newcomer's if the tracker has totals that the dump's `lanternhold_totals` lacks. The strays that a later bridge noted are ignored without the mark, since that dump leaves their table ahead.

The example now marks the first load while it lasts, and not its end. It also stops for a lost member that has only a ban or a correction. It no longer stops for a member whose row has the tracker's passkey, as when the site has registered a newcomer itself while the example was down.

**What is left.** Without the mark, a newcomer who already has the id of an erased member without totals goes unnoticed. It inherits nothing, and is not served.

**Cost.** A site with a high id that only the tracker has needs one approval when its bridge is upgraded.

**Tests.** `TestAnOlderDumpGivesNoDisabledOrErasedMembersIDAway` on all three sites, `TestMembersThatLeftUnderAnOlderBridgeStopNoNewerOne` and `TestTheExampleSiteKeepsUpWithManyMembersAndStopsIfItsDatabaseForgetsOne`.
