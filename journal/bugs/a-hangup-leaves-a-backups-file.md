# A hangup left the temporary file of `backup` behind

**Found by** a reading of the code, and repeated by the developer of storage on the real command.

**How it showed.** After SIGHUP, as from a lost SSH session, `backup.zip.283361158.tmp` stayed. Such a file holds passkeys, and may be as large as a backup.

**Cause.** Only SIGINT and SIGTERM were caught, so every command died of a hangup without tidying up.

**Fix.** A hangup stops each command as an interrupt does. Under `nohup` it stays ignored, which catching it would have undone. A second hangup is ignored, since a closed terminal and its shell may each send one.

**Cost.** None. A node that gets a hangup now hands its shards over before it ends.

**Test.** `TestAHangupEndsABackupAndLeavesNoFile` in `internal/endtoend` fails without the fix.
