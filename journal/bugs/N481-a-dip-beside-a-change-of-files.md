# N481: a dip beside a change of files counts a download twice

**Found by** the tester of the counter's fixes, on real processes. The fifth release does the same.

**How it showed.** A bad piece lowered `downloaded` just as files were left out. 1,552 MiB counted for 800, with no fault.

**Cause.** A fall was no dip if `left` had fallen by all of the new counter. Leaving files out lowers `left` too.

**Fix.** At level 5 a fall is a dip if it is of 128 MiB at most and `left` has fallen by more than the new counter, with no stop, start, restore or fall of the upload in between. Transmission is left as it was, since its tiers' counters differ.

**Test.** `TestADipBesideAChangeOfFilesIsNoReset`.

**Cost.** A leecher loses a run's download if both its stop and its start go unheard, and it then passes its old upload with a download that is within 128 MiB of its old one.
