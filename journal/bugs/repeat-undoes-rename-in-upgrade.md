# During an upgrade, a repeated rename undid a later one

**Found by** the tester of the API's changes.

**How it showed.** A keyed rename went to an old node, a later rename followed, and a repeat on a new node brought the first name back.

**Cause.** The fix for F6 went, below level 3, by a note of the write's end, which the earlier release never writes for a rename.

**Fix.** Below level 3 a repeat reads the audit log back to its first attempt, and sets its name unless a later entry may have set one.

**Cost.** A repeat reads up to 20 pages of the log. After an import, a rename whose node died between its two steps is not completed if the row has a name.

**Test.** `TestAtLevel2ARepeatCompletesARenameAndUndoesNone` in `internal/api`.
