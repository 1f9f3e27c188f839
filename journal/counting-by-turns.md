# Ordering quick runs by tickets

This decision was [withdrawn](#the-axiom-was-false).

**Problem.** Without tracker ids, real clients that pause and resume within seconds were exact in 49 of 68 scripts, where level 3 had 59 of 70. The axiom Opening won some of that back by
assuming an order, and counted 50 for 30 when stragglers came under a further key.

**Decision.** The axiom Turns takes the place of the assumed order. It was measured in 48 cases of Debian's four clients: no ticket came back after a later request.
The counter uses less than that. It orders only new requests of measured clients, across a `started` or `stopped`, at one URL and endpoint, and only while no run has started twice there.
The opening now counts only a `stopped`, or counters that no straggler can have. The generators let measured clients follow the redirect of an overtaken request, which real ones never did. They no longer do.

| Exact replays of 178 recordings | Level 3 | Level 4 |
| --- | --- | --- |
| Without ids, at real pace and an interval of 30 min | 156 | 159 |
| Without ids, at 6 s, and stretched to 30 min | 166, 166 | 169, 171 |
| With ids, in those three ways | 174, 175, 175 | 172, 172, 173 |

Both lost snatches count now. In one run of the real clients at 30 min, 58 of 68 scripts were exact without ids (3.7% of upload lost, where it was 8.9%), and 61 of 68 directly (1.9%). None was too high.

A campaign of 1,008,000 histories from seed 1230000000 had four too high, from three seeds. In one, a first version let a proven announce vouch for the rest of its run, and a straggler followed it.
The other two were too high before this work too. One ended with the same change. In the other, zeros between events passed for a reset, which they no longer do after any announce with bytes. The same campaign then had none too high, and stock clients with losses lost 2.43%.

## The axiom was false

A tester held one request of Debian's clients in a proxy while they went on, in about 20 scripts, against real nodes at an interval of 30 minutes (`TestAnOvertakenRequestOfARealClientAddsNothing`).
Around plain pauses, rechecks and forced announces the axiom held: rTorrent hangs up, and the others wait. These did not keep it:

| While an announce is under way | Blocks counted without ids | After the withdrawal |
| --- | --- | --- |
| Transmission's torrent is removed | 29 of 17 | 17 |
| libtorrent is paused, its URLs are edited, and it runs again | 27 of 17 | 17 |
| libtorrent's second listen socket goes on, behind one address | 17 of 17, since it had started twice | 17 |

The 48 cases had pressed none of those buttons. The axiom could have been kept for rTorrent and aria2, but the workloads would then have stayed weaker, so it went whole and both were restored.

## Two tiers under one name

Once a deaf Transmission has started twice in one run, a `stopped` that may hold the run before is proven by itself, and nothing goes on from it. Three histories of 130 bytes that counted 240, 240 and 140 are exact.
Their twins, in which one tier's start was repeated, now lose the smaller run. A second tier that is first heard by its late `stopped` still counts 240.

## Remedies that were measured and not kept

| Remedy | Result |
| --- | --- |
| Doubt every such `stopped` of a deaf Transmission, for that last history | With one URL and no faults, 224 of 500 histories are low and 6.0% of upload is lost. |
| Redirect deaf clients at intervals under 5 minutes too | Recordings without ids at 6 s fall from 169 exact to 159, below level 3. |
| Redirect no repeated `completed` | It stops a replay that follows redirects, but loses a second download with the same counters. Only one that comes while the client is complete, with other counters, is left out. |

## The target of 2%

In 112,000 histories of stock clients with losses, of up to 60 announces from seed 1230000000, the bases alone are 2.26% of upload. No counter can reach 2% there while a first announce counts nothing.
Paying a base when its overtaken `started` arrives would win at most 0.75 points. It was not built, because it changes that promise. It would also have to tell a late start from a resume just after a move from another tracker.

## The twins of recordings

The 50 that are left have 17 shapes, and each was read. Several printed orders are not real, since they put an announce before its `started` or make a whole run late. A copied start, a straggler or a second tier gives a
likely twin by hand for most. The six of aria2's outage without ids need a `started` with the running totals after an answered one, which only libtorrent sends. Level 3 is low in those too.

## Not tried

- The search finds twins for only 22 of 49 low deaf histories without faults, 0 of 4 echoing ones, 14 of 31 with Transmission's backup URL and 2 of 14 with an edited one. It can miss worlds, so the rest are undecided.
- [The sum of runs](counting-runs.md) has since tried the other remedies.
