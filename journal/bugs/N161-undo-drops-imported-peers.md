# N161: an undo during a load dropped every imported peer

**Found by.** The tester of the fixes for moves and bridges. It came with the fix of [N112](N112-second-move-keeps-stale-peers.md), and was never released.

**How it showed.** A wrong sitewide multiplier was undone between the import of the peers and the end of the move. No peer was left, and a client's first rise of 1 MiB counted nothing.

**Cause.** An undo stores all settings, changed or not, and it used the code of a request for that. To a request, `loading` means that a new load begins. The same mistake marked both multipliers as set since a restore, so a bridge would not have repeated them.

**Fix.** Only a request begins a load. An undo also leaves out the multipliers that it does not change.

Beginning a load whenever `loading` turns true was rejected. A repeated move finds it true already, and an undo of a move's early end would still drop the peers.

**Tests.** `TestAnUndoBeginsNoLoad` and `TestAnUndoSetsOnlyTheMultiplierThatItChanges`.

**Cost.** None.
