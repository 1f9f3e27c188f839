# L22: Under observe, the trial's report forgets a revocation

**Found by** the tester who tried to break the fix of J14. That fix caused it, and no release has it.

**How it showed.** After a revocation under `observe`, the report and a policy's trial showed the denied bytes as withheld.

**Cause.** The step said that those bytes had been paid already, which is so only under the stage that really ran, and a trial kept that.

**Fix.** A trial drops it with all else that fits only the real holds, and pays the judge's own sum of denials.

**Cost.** A trial under another stage can count denied bytes as paid that a late download had backed, as in 0.7.0. It pays nobody.

**Test.** `TestARevocationUnderObservePaysItsBytesUnderTheOtherStagesToo`.
