# An account with no data that announced first took 100 copies of a storm

**Found by** the tester of verdicts and credit.

**How it showed.** It was paid 100 copies of 100, and the honest crowd about three quarters of its bytes.

**Cause.** The earliest seeder was excused from sending a piece and from the bound on its line.

**Fix.** Where witnesses can audit, every first seeder must send a good piece, and they ask for one from the storm's start. Only a sole source is free of the bound on its line. The weight for a first seeder in an ordinary swarm needs a good piece too.

On a loaded machine the first version still paid 8 to 10 copies in the real run. The route was not traced. Two were closed by reading: a storm with too few uploaders for the regression, and the window just before the storm began.

**Cost.** An honest first seeder that leaves before any witness meets it waits for a good piece in another swarm. It is not blamed meanwhile, unless another first seeder has shown the data.

**Test.** `TestAStormsFirstSeederMustSendAGoodPiece` in `internal/offline/evaluate`. Level 2 pays 100% of the fake bytes there.
