# N765: a token outlived its snatch if the database's clock was ahead

**Found by** the tester of clients and connectors.

**How it showed.** Gazelle's database was 30 s ahead, and a download took 8 s. Its token's row never ended, so the next pass granted it again, and a second download was free.

**Cause.** A snatch spares a token that was bought after it. That compared the database's stamp with the tracker's time.

**Fix.** Each such comparison adds what the database's clock is ahead of the bridge's, if that is over 2 s. A database that seems behind is not followed, since a bridge with a fast clock would then end no token.

**Test.** `TestATokenEndsAtItsSnatchAlthoughTheDatabasesClockIsAhead`. The tester's script passes.

**Cost.** If the bridge's own clock is slow, a snatch that is written late also ends a token that was bought up to so long after it.
