# N152: an undo enabled a member that the import had added

**Found by** the tester of these fixes, on real processes.

**How it showed.** An import added a member, and disabled it in a later chunk. After the undo its announces were accepted.

**Cause.** The fix of N64 folded an act's edits of a field, but not into the addition of the row.

**Fix.** What an act does to a row that it has added is part of the addition, and is not set back.

**Test.** `TestAnUndoSetsBackARowThatTheImportNamedTwice`.

**Cost.** None.
