# N32: undoing an undo locks a hybrid's clients out

**Found by.** The design review.

**How it showed.** With both hashes registered, staff undid an import and then the undo. Every later announce got 503.

**Cause.** The first hash's turn began at `added_at`, which an undo leaves alone. So its frozen accounts took each announce for a late one.

**Fix.** From level 5 the directory notes when an undo brings a hybrid back, and the turn begins then. Setting `added_at` would have been shorter, but it marks a second upload, and no earlier change of that torrent could have been undone afterwards.

**Test.** `TestUndoingAnUndoGivesAHybridItsTurnBack`.

**Cost.** One entry in the directory for each torrent that an undo brings back. At first only hybrids had one, and a tester found that other torrents then kept the seeding time of earlier shards. One that was locked out below level 5 needs the two undos again.
