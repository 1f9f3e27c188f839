# Renames, cloned machines, copied starts and one byte

## A new peer id in mid-run

The plan was to make such an id a further name of its record. Two narrow causes made that needless.

- After a resume that may be a copy, the latest reading is still the `stopped`, so the run was not handed on. No other id holds any of that run, so it now is.
- A late copy under an earlier id made that record the member's latest. Records that have handed on are now passed over.

Of 400 histories whose id changes at random and a fifth of whose requests are replayed, 394 are exact and none is too high.

## Two machines with one peer id

Adding up both counters, as for aria2, was rejected unbuilt. A virtual machine that is cloned in mid-run begins with the other's bytes, and those would count twice.
So only the second machine's rise counts, while it is proven to be behind (`proof/clones.go`). That bound also holds if there is one machine and an unheard reset.
The old test went from 400 to 430 of 460. Its last 30 bytes have a twin, which is a clone that was made at 30. None of 14,000 generated histories that echo was too high.

The first form kept no state, and gained nothing: a record forgets the higher reading before the second machine's next echo proves the order.

## A copied start after a stopped

Such a start now lists a client only once it follows its redirect, if it is known to follow them. A cell is the arrivals, of about 6,500, after which a live peer was missing, and after which an ended one was listed.

| clients and network | level 5 | level 6 |
| --- | --- | --- |
| Deaf, with replays | 20, 274 | 20, 207 |
| Deaf, with delays | 43, 321 | 43, 256 |
| Deaf, with losses | 35, 274 | 49, 234 |
| Measured, with replays | 0, 24 | 0, 22 |
| Measured, with losses | 41, 67 | 51, 61 |

Nothing changed without faults. With losses more live peers are missing, because the generated clients never retry a start whose second request is lost. Real ones do.

A deaf client that has never been redirected is still listed. One that follows no redirect sends the same at each resume, and would be unlisted for an interval.
Redirecting each deaf client's first `stopped` would show its habit. That was not built, since a client that exits need not follow.

## One byte

The check under load counted two deaf Transmissions one byte low. Its last `stopped` has one byte more than the announce just before. The records were not kept, but a retried `started` gives the same on the rig.
The client may then have two tiers, so its facts leave out a `stopped` that can hold the run before. Its series can tell more, and now goes on once both have the same total.
Of 2,000 deaf Transmissions with replays, 105 are low where 124 were at level 5. None of 8,000 on the four networks was too high.

**That was only one cause.** The next check under load still had one total of 4,513 a byte low. A model of its client is low in 6 of 3,000 lives, against 44 at level 5.
The three shortest stop within a patience of their restart, with a run that is large enough to hold the first, and one of them has no fault. That is a limit in [the manual](../docs/counting.md#the-limit), and no remedy was tried.
