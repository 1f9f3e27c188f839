# N62: a mistake that came with a new torrent or member was never repriced

**Found by** the tester of the staff API, on real processes.

**How it showed.** Seeders kept 200 MiB for 20.

**Cause.** An addition has no row of edits, so its values were dated from the beginning of time.

**Fix.** From level 5 an addition with other than plain multipliers gets a row.

**Test.** `TestAMultiplierThatCameWithANewMemberIsRepriced`.

**Cost.** A row in the archive for each such addition.
