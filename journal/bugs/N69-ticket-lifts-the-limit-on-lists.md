# N69: a ticket lifted the limit on peer lists

**Found by** the tester of clients.

**How it showed.** A member that sent its tracker id as a ticket got 150 full lists of 150, and all 1,000 addresses.

**Cause.** A request that follows a redirect stored no debt, and a ticket can be returned any number of times. By reading, an announce under a superseded authority stored none either. An old `seq` was suspected too, wrongly. The short list also moved with `numwant` and with the swarm's size, which the member can change with peers of its own.

**Fix.** From level 5 every announce is charged in one place, and each redirect pays for one return. An announce that does not renew its record gets the short list. That list is placed by a jump consistent hash.

**What failed.** The new short list at first showed isolated seeders, as the tester of the fixes found.

**Test.** `TestNoKindOfRepeatHarvestsASwarm` and `TestAShortListHidesAnIsolatedSeeder`.

**Cost.** A superseded announce gets 10 peers in a large swarm. R92 remains: asking once for each of many torrents is what a seedbox does, and the manual no longer says that this is prevented.
