# aria2 that resumes at a new address loses bytes

**Found by** the fourth tester of the record, with scripted requests on real processes.

**How it shows.** 150 MiB of 190 count, as in the release 79328b7.

**Cause.** Its repeated start has bytes, no id and another address, so it passes for a second machine.

**Fix.** aria2 drops its id at every pause. So a start without one is no second machine if it comes from the same address, or has bytes and follows a `stopped`. Stock aria2 now counts 9 MiB of 9, and counted 7.

**A first fix counted too much.** It took any start of aria2 for a resume. The tester of the fix showed that two machines under one peer id then counted 919 MiB of 710, with no fault.
Of 3,000 scripted pairs 187 were too high. Asking for a `stopped` left 24, and asking for bytes too leaves one, as without the rule. No release had that.

**Still open.** If its `stopped` fails and its start at the new address has no bytes, it passes for a second machine. The same tester counted 5 MiB of 7 with stock aria2, as in the release.
Taking that start for a resume until the old address is heard again mends it. But 17 of the 3,000 pairs of machines then became too high, and 42 too low, so that was dropped.

**Tests.** `TestKnownBugAria2WhoseStoppedFailsLosesARunAtANewAddress`, `TestAria2ResumesAtANewAddress` and `TestASecondMachineWithAria2sPeerIDIsNoResume` in `internal/core/torrent`.
