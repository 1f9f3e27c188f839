# An account with no data that announced first took 100 copies of a storm

**Found by** the tester of verdicts and credit.

**How it showed.** It was paid 100 copies of 100, and the honest crowd about three quarters of its bytes.

**Cause.** The earliest seeder was excused from sending a piece and from the bound on its line.

**Fix.** Where witnesses can audit, every first seeder must send a good piece, and they ask for one from the storm's start. Only a sole source is free of the bound on its line. The weight for a first seeder in an ordinary swarm needs a good piece too.

On a loaded machine the first version still paid 8 to 10 copies in the real run. The route was not traced. Two were closed by reading: a storm with too few uploaders for the regression, and the window just before the storm began.

It has not shown again in twelve later runs on contended cores, in which the account was paid nothing:

| | runs | honest bytes credited |
| --- | --- | --- |
| Both clusters on two busy cores | 6 | 97 to 100% |
| Both on one core | 6 | 59 to 88% |

On one core the storm is cut off at under half of its bytes, and its members claim about 30% more than they report as downloaded. One of them ended as a suspect, in one run. Ten copies is the slack of 2% on that storm, so the likeliest route is the one that [K29's fix](K29-fakers-keep-the-slack.md) closed later. That is a guess.

**Cost.** An honest first seeder that leaves before any witness meets it waits for a good piece in another swarm. It is not blamed meanwhile, unless another first seeder has shown the data.

**Test.** `TestAStormsFirstSeederMustSendAGoodPiece` in `internal/offline/evaluate`. Level 2 pays 100% of the fake bytes there.
