# J10: A spent witness budget counts against honest members

**Found by** the tester of limits.

**How it showed.** No witness asked about 121 of 320 downloads. 37 of 40 honest members got a case, and their seeders were paid 76%.

**Cause.** The scorer made a miss of any download that was overdue.

**Fix.** In [the record of proofs](../proof-records.md) a miss takes a failed request, or a member that gave no chance. The rest is unasked, and backs uploads within a bound. The planner draws in secret, by unproved bytes. The script has no case now, and pays 100%.

**Cost.** A cheat's first inventions pass if they are not drawn. The decision has the figures.

**Tests.** `TestNoFaultOfTheTrackersMakesAMiss`, `TestAnUnaskedDownloadBacksUploadsWithinItsMembersBound` and `TestUnaskedDownloadsAreBoundedByProvedOnes`. The scenario is `spent-budget`.
