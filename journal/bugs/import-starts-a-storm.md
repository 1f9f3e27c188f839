# Importing an old swarm makes it a storm, by the order of the lines

**Found by.** The tester of the operator's tools.

**How it showed.** With 130 leechers before 600 seeders, leechers were told a sixth of the interval and shown as few as 21 peers.

**Cause.** The shard looked for a storm after each row, when it had half the swarm.

**Fix.** From level 3 an imported row starts no storm. The next announce decides, by the whole swarm.

**Cost.** None.

**Test.** `TestTheOrderOfAnImportsLinesMakesNoStorm`.
