# N861: a token that is spent within a second of a backup is lost

**Superseded.** From feature level 6 [a download across a restore is free](../free-across-a-restore.md).

**Found by** the tester of the latest fixes.

**How it shows.** A Gazelle token was bought and spent at once after a backup. After the restore its download was charged, in both of two runs. A download of 3 s stayed free.

**Likely cause.** `SpentTokens` compares whole seconds, and leaves out the restored moment's own.

**Not fixed.** Taking that second in would instead give a spent token back. Nothing was tried, and it has no test.

**Cost.** None, since nothing was changed.
