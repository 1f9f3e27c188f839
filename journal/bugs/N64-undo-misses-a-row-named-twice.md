# N64: an undo missed a row that the import named twice

**Found by** the tester of the staff API, on real processes.

**How it showed.** A member stayed at 150%, and an added one stayed enabled.

**Cause.** The import's own later chunk passed for a later act.

**Fix.** One act's edits of a row are folded into one, from the first old value to the last new one.

**Test.** `TestAnUndoSetsBackARowThatTheImportNamedTwice`.

**Cost.** None.
