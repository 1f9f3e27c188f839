# N770 and N771: two more cases of late upload beside a repricing

**Found by** the tester of the operator's tools, on real processes.

**How they showed.** A second period that began an eighth of a window early corrected late upload twice, to -38 MiB for 52 (N770). One repricing took a true promotion from upload that had waited, and left 52 MiB of 62 (N771).

**Cause, fix, tests and cost.** N770 is [N732](N732-two-repricings-correct-late-upload-twice.md) with a shorter lead, and N771 is [N810](N810-a-blunder-takes-a-promotions-late-upload.md). With those fixes both of the tester's cases are exact.
