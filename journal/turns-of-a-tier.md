# Can a tier overtake its own request?

**Problem.** [Dating a partial seed's announces](deaf-remedies.md) cut the low histories from 80 to 16. But with events masked as `paused`, the oracle found 15 of 30,000 too high, and 6 without the dating.
Its author took those worlds for impossible. A second developer checked that against Transmission's `announcer.cc` and `announcer-http.cc`. No daemon was run.

## Mostly not, but in three ways it can

A tier sends nothing while `isAnnouncing` is set, which rules out plain overtaking. The step-by-step model lacks these exceptions, so its campaigns could not show them:

- Version 4 sends each request over both address families, and goes on at the first reply. The slower copy still follows redirects.
- An edit of the passkey makes a new tier with the old one's name, while the old one's request is under way.
- The `stopped` of a removed torrent does not wait.

The first was a fault for every deaf Transmission 4, partial seed or not. The slower copy of a `started` parted a failed `stopped` from its retry, and 13 bytes of 8 were counted.
The axiom Turns now states all three. The model keeps it in 30,000 histories. Only the masked comparison asks the oracle for it, so the ordinary one has lost no world.

| Change, each on top of the last | Faultless, low of 1,400 | Too high against the masked oracle |
| --- | --- | --- |
| No dating | 80 | 6 of 30,000, without Turns |
| The dating as proposed | 16 | 15 of 30,000, without Turns |
| A start that may be a slower copy, or is refused, parts no runs | not measured | 6 of 120,000, once only some events were masked |
| A `paused` with zeros dates only another `paused` | 42 | 0 of 120,000, and 4 of 100,000 denser ones |
| It must have followed its redirect, or be a patience old | 44 | not measured |
| A start whose two copies came within 2 s has no slower one, and a refused `stopped` may be a retry | **21, and 0.02% of upload** | See below |

The denser histories mostly have one URL, and shorter gaps. With losses, 582 of 1,400 are low, as before. The faultless group's redirects rise from 18 to 27%.
We first forgot to encode the start's fingerprint, and only the denser histories showed it.

## The last two ideas

| Idea | Gain | Too high | Decision |
| --- | --- | --- | --- |
| Remember the peer ids of the last four `stopped`s | Seed 360017418 is exact. The low ones among 3,600 others stay as many. | None is new. With another tracker, the same 148 of 100,000 long histories are. | Kept. It costs up to 5 bytes a record. |
| Search which tier owns a line that begins without an event | None with backup URLs or edits. With every kind of change, 283 of 1,200 are low in place of 297. | 2 of 120,000 long histories of partial seeds, which were not traced. | It is on `alternative/search-of-tiers`. |

## Fresh campaigns on the final code

`-oracle-seed` draws other histories, and `-long-histories` gives the model up to 23 requests.

| Check | Histories | Too high |
| --- | --- | --- |
| The model, half of them long | 840,000 drawn | 0 |
| Generated tiers | 21,000 | 0 |
| The masked oracle, deaf | 70,000 | 0 |
| The masked oracle, echoing | 70,000 | 3 histories, each in both versions |
| The ordinary oracle, for Transmission | 60,000 | 1 history, in both versions |

The three need two tiers under one name, which the axiom Sharing excludes and the oracle allows for a client that echoes. A partial seed's second tier sends no `started` to be known by. That is part of a known bug.
The last was counted alike before these changes. In its world a tier goes on without an event after a refused `stopped`, which the axiom Tiers excludes but the oracle does not. The oracle was not narrowed for either.

## A fourth way, found with a real daemon

A tester ran Debian's Transmission 3 in about 130 scripts with held, slow and failed replies, with and without ids, mostly as a partial seed.
Any edit that makes a new tier with the old name overtakes: a URL that is removed and added, edited and edited back, or changed to another under the same name.
If the request under way was the retry of a `stopped`, 22 blocks of 12 were counted without ids, as at level 3. With ids it was exact.

Such a `stopped` or `paused` is now taken for a retry if it can hold the run before and comes within a patience of the start. That loses at most what has moved in that patience.
Three faultless histories of the tests became low by it. Their twins were argued by hand, since the oracle lacks this exception.

| Not kept | Why |
| --- | --- |
| Find the start among the facts, and store no time | Version 4's second start is no new fact, so long runs were lost too. |
| Doubt it in the opening too | Scripts with three quick runs counted 62 of 92. So it is still too high in a peer's first 125 s. |
