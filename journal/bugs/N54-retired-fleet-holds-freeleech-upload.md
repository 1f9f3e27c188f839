# N54: retiring every witness held freeleech upload

**Found by** the tester of verdicts and credit, on real processes.

**How it showed.** An honest seeder got 0 of 32 MiB, even 150 intervals later.

**Cause.** A shard counts as audited for 48 intervals, so that an outage releases nothing. A downloader that it had marked as still to be asked stayed so.

**Fix.** With no machine left in the fleet, every torrent is sealed as unauditable, and there a free download that was not refuted backs uploads up to the usual cap.

**Test.** `TestFreeDownloadsBackUploadsOnceEveryMachineIsRetired`.

**Cost.** Retiring the old machines before adding new ones releases what waited for a piece.
