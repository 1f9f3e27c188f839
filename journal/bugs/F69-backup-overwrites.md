# `backup` overwrote a file

**Found by** the tester of the operator's tools.

**How it showed.** Of two overlapping backups to one name both exited 0, and the slower replaced the other's file.

**Cause.** The name was checked at the start, and a plain rename followed at the end. `salvage` shares that code.

**Fix.** The file gets its name by a hard link, which fails if the name is taken. Where there are no links, the name is first created exclusively.

**Cost.** None.

**Test.** `TestAFileThatAppearsMeanwhileIsNotReplaced` in `internal/backup`.
