# R35 to R56: what the tracker's evidence cannot settle (open)

**Found by** the developers of the scorer and of the audits, mostly in simulation.

Each now has a file of its own. This one keeps two measurements.

## Detection against the release 2b0a0042

The two versions' tables suggested that detection had become worse. Both were run with audits on 20 new seeds of 400 members, from 5107001. These are means with their standard errors, and "now" is commit e4a026cd.

| percent | 2b0a0042 | now |
| --- | --- | --- |
| `proxies-late`, fake bytes paid | 5.3 ± 2.3 | 6.5 ± 2.4 |
| `outage-cheats`, fake bytes paid | 11.9 ± 2.5 | 6.3 ± 1.3 |
| `hard`, honest members paid in time | 81.6 ± 1.0 | 81.3 ± 0.9 |

So the tables had shown single draws of wide distributions: `proxies-late` reached 46% and 48% on one seed each. Six seeds of 1,000 members agree. Honest credit in `hard` was 0.11 points lower, and 0.38 at that size, which was not traced.

## Ghosts' seeders (R53)

Commit 69af97c2 took honest credit in the test of ghost leechers from 99.87% to 99.67%, against its limit of 99.8%. Most of that is one member, whose upload was counted exactly and of which 2.9 GiB stayed held.
Seeds 2 to 7 give 99.48 to 99.90%, and three of them miss too. Before that commit three missed as well, and the mean was 99.77% against 99.73% now. The limit is now the expected failure `TestKnownBugGhostsSeedersMissTheirTarget`.
