# By hand 4: Disabled and erased members are listed as good, and a release pays them

**Found by** a tester who used the console.

**How it showed.** As the title says. A correction to an erased member was accepted too.

**Cause.** The list and the release asked only the ledger, which knows bans but not what the site has done.

**Fix.** The preview and each page of the payment leave out members that the directory has as disabled or erased. The list marks them, and a correction to an erased member is refused.

**Cost.** None.

**Tests.** `TestNoReleaseOrCorrectionPaysAMemberThatTheSiteHasRemoved` and `TestStaffSeeEachReasonAndWhoIsDisabledInChromium`.
