# A backup through a full disk lacked history, and passed every check

**Found by** the tester of the operator's tools, and the tester who followed up the leads.

**How it showed.** `backup` and `verify` exited 0, and the restored cluster lacked torrent files, audit log entries, verdicts or windows. `replay --all` called the missing windows expired.

**Cause.** An archive that has failed drops commits while the machines go on, and an export did not look at that. Nothing compared a backup's history with its state. Replay did not look at a missing window's age.

**Fix.**
- No export leaves a failed archive, which covers snapshots and repairs too. A node with a full disk takes its backup's parts from the leaders.
- `verify`, and so `backup`, `salvage` and `restore`, compare the history with what each state machine knows it has written: every torrent's file, the audit log's length, each member's last archived step, each torrent's last window, and spilled findings.
  The loss was always the end of a history, so those find it in old backups too. `--allow-gaps` is there because such a backup may be the last one, and a cluster restored from it keeps the gaps.
- A missing window is a difference unless its shard has deleted that day. The policy alone cannot tell, since retention may have been shorter before, so from level 3 the shard is asked.

**Cost.** `restore` reads the backup once more. With a retention of under a day, `verify` cannot check windows.

**Test.** `TestAStoreThatDropsCommitsExportsNothing` in `internal/cluster/archive`, `TestABackupWhoseHistoryEndsEarlyIsRefused` in `internal/endtoend`, and `checkForgedFindings` in `internal/api`.
