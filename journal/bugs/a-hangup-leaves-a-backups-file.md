# A hangup left the temporary file of `backup` behind

**Found by** a reading of the code, and repeated by the developer of storage on the real command.

**How it showed.** After SIGHUP, as from a lost SSH session, `backup.zip.283361158.tmp` stayed. Such a file holds passkeys, and may be as large as a backup.

**Cause.** Only SIGINT and SIGTERM were caught, so every command died of a hangup without tidying up.

**Fix.** A hangup stops `backup`, `salvage` and `restore` as an interrupt does. Under `nohup` it stays ignored, which catching it would have undone. A second hangup is ignored, since a closed terminal and its shell may each send one.

**A wrong guess.** At first every command caught it. A tester found that `access-log` and an `import` that waited for input then outlived a hangup, and that `access-log` exited 0 with 535 of 2,002 lines once its pipe's writer had died.
The other commands die of a hangup again. `access-log` ignored an interrupt in the same way, and now fails after one.

**Cost.** None.

**Tests.** `TestAHangupEndsABackupAndLeavesNoFile` in `internal/endtoend` and `TestAnAccessLogThatWasInterruptedFails` in `cmd/lanternhold` fail without the fixes.
