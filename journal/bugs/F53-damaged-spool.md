# F53: a damaged spool silently loses reports

**Found by** the tester of witnesses and conviction.

**How it showed.** One flipped bit in the spool's log lost every report behind it, and nothing was logged.

**Cause.** Pebble takes damage in its last log for the log's end.

**Fix.** The spool counts its durable writes, in the database and in a file beside it that is written after each sync. A database that is behind that file is damaged.
The process then logs an error and goes on. It leaves undone the tasks from before its start, since their notes may be among what was lost,
and it drops its drafts, since one could say that a request which went out had not.
Pebble's newer log format was not taken: it refuses to open, which loses the reports before the damage too.

**Cost.** One unsynced write of 12 bytes for each durable write. The reports behind the damage stay lost, and count as missing. After a power cut the file may be behind, and damage in the last seconds' writes then goes unseen.

**Tests.** `TestADamagedSpoolIsReportedAndRepeatsNoTask` in `internal/witness`.
