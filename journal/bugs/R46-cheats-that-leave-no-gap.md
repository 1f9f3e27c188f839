# R46: cheats that leave no gap keep what they claim (open)

**Found by** the developers of the scorer, in simulation.

**How it showed.** `ring-one-copy` keeps 98%, and `skimmers` and `minters-paid` all.

**Cause.** An honest trade sends the same announces. A charged download only moves ratio between accounts, but a free one mints.

**Three attempts failed.** These are percentages with audits, on 4 to 10 paired seeds from 5302001, with 200 members for two days.

| rule | fake bytes of `ring-one-copy` | of `minters-paid` | honest bytes of `freeleech-site` | of `hard` |
| --- | --- | --- | --- | --- |
| Today's | 91 | 100 | 100 | 96 |
| The limit of four copies for a pair also binds proved members | 91 | | 100 | |
| A free download backs nothing | 0.6 | | 55 | |
| A claim is paid only if a witness met its member in that period | 59 | 0 | 59 | 48 |

The first misses a ring whose members book one copy each. The others cost the honest two fifths or more, so the bug stays, though its twin gets the unsafe answer.

**Test.** `TestKnownBugARingThatLeavesNoGapIsPaid`, which plays a charged download.

**Cost.** None, since nothing changed.
