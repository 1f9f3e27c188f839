# N442: a repricing could not be narrowed to a new torrent's multiplier

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** It got 409, and a true promotion stayed taken.

**Cause.** The list of mistaken multipliers left out those that came with a new row.

**Fix.** It has them.

**Test.** `TestAMultiplierThatCameWithANewRowIsListedAsMistaken`.

**Cost.** None.
