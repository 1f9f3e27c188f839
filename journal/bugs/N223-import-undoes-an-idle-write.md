# N223: a running import undoes a write that changed nothing

**Found by.** The tester of the clients and connectors.

**How it showed.** During an import a site disabled a member that was disabled already. That was confirmed, and the import then enabled the member and exited 0.

**Cause.** Open imports were told only of the subjects whose values had changed.

**Fix.** Every change of a member or torrent that succeeds is noted.

**Test.** `TestAStalledImportUndoesNoWriteThatChangedNothing`.

**Cost.** Such a write now stops the import with a conflict.
