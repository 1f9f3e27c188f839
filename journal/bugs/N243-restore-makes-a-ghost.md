# N243: a restore got an honest leecher referred as a ghost

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** A leecher reported 21 MB after a backup and restarted. The restored cluster showed staff those as a hidden download.

**Cause.** The canaries' record set today's progress against what the backup knew to be reported.

**Fix.** A restore at feature level 5 drops the records that are no case yet. A client that starts again gets new canaries.

**Test.** `TestADownloadThatALostClusterWasToldOfIsNoCase`.

**Cost.** A ghost whose download runs across a restore goes unseen. A backup of level 4 keeps its records, and so the fault.
