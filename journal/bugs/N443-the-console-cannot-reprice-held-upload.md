# N443: the console could not reprice a blunder whose upload was all held

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** The preview said that the withheld upload would be repriced automatically, and had no button. A pardon then paid 1,000 MiB for 100.

**Cause.** The form was shown only if some member would be corrected at once.

**Fix.** Every preview has the form.

**Test.** `TestABlunderWhoseUploadIsAllHeldCanBeRepricedInChromium`.

**Cost.** None.
