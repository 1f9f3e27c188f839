# N132: a lost head is rebuilt from abandoned segments

**Found by.** The tester of this round's fixes to backups.

**How it showed.** After N126's recovery and the loss of `head.json`, a restore went to an earlier writer's last moment.

**Cause.** The head was taken from the segment with the highest number.

**Fix.** It is taken from the latest moment among that segment and each later writer's last.

**Test.** `TestAFollowerGoesOnAfterAHeadThatArrivedLate`.

**Cost.** None.
