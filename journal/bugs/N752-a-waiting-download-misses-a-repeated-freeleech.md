# N752: a download that waited across a restore missed the repeated freeleech

**Superseded.** From feature level 6 [a download across a restore is free](../free-across-a-restore.md).

**Found by** the tester who checked clients' records against the promises, on real processes.

**How it showed.** A client with `seq` had paused and resumed in the time that a restore lost. Its next 30 MiB waited for those numbers, and were charged although the site repeated the lost freeleech in time.

**Cause.** Only an announce says whether the site has rules to repeat. Bytes that a tick counted took that for a no.

**Fix.** From feature level 5 the charge of such bytes across a restore is always put off until the directory has been asked. So is that of an imported client's request from elsewhere.

**Test.** `TestADownloadThatWaitsAcrossARestoreGetsTheRuleThatTheSiteRepeats`.

**Cost.** Those charges come one round later, and at the lowest multiplier since the backup, even if that was set after the move.
