# N41: a crash beside a second machine was charged unasked (also R52)

**Found by** the tester of verdicts and credit, on real processes.

**How it showed.** One of a member's two clients crashed, and 15 to 16 MiB were charged without staff.

**Cause.** Any announce of the member passed for the last word of the client that had called the canaries.

**Fix.** An announce under another peer id now rules a denial out, and no pattern is charged without staff. See [charges by staff](../charges-by-staff.md).

**Test.** `TestOnlyALaterAnnounceOfTheSameClientDenies` and `TestWhatCanariesShowStaff`.

**Cost.** About 30% of hidden bytes were charged unasked in simulation. Their seeders now wait for staff too.
