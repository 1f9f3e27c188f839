# Counting by proof

The rule for relaunches, which is dropped below, [is back](first-announces.md).

**Problem.** The counter of level 3 guessed at clients' habits in about 6,000 lines. It had 54 known bugs, 24 of them totals that were too high, and each fix had brought another.
A prototype of 366 lines paid only what six axioms prove. It was never high, but lost up to 4.3% of Transmission's upload where level 3 lost 0.2%.

**Decision.** Level 4 counts by proof ([the manual](../docs/counting.md)). The old counter is frozen. All histories below are generated, so they are no evidence of how real clients behave.

## Both counters

Cells are histories too high, histories too low, and the share of upload lost. There are 3,000 histories a row, from seed 880000000. Faults are 20% copied, 30% replayed, 20% delayed and 10% lost.

| Histories | Level 3 | Level 4 | Requests redirected |
| --- | --- | --- | --- |
| A realistic mix (5,000 from seed 0): 95% stock, 5% deaf, 1% of each fault | 0, 126, 0.16% | 0, 141, 0.16% | 1.0% |
| Stock clients | 0, 0, 0% | 0, 0, 0% | 0.3% |
| with faults | 0, 732, 2.31% | 0, 666, 2.13% | 0.3% |
| with faults, in the 20,000 on which the target of 2% was set | 1, 4,833, 2.16% | 0, 4,455, 1.92% | 0.3% |
| Deaf clients | 0, 59, 0.26% | 0, 638, 2.60% | 18% |
| those 1,432 that keep the interval | 0, 2, 0% | 0, 119, 0.24% | 18% |
| with faults | 1, 791, 3.31% | 0, 1,284, 6.21% | 9% |
| Transmission, one or two fixed tiers | 0, 0, 0% | 0, 0, 0% | 0% |
| its URLs edited (the prototype lost 2.2%) | 0, 26, 0.02% | 0, 250, 0.22% | 4.5% |
| with a backup URL (2.2%) | 0, 3, 0% | 0, 500, 0.53% | 0.9% |
| removed and added at once (4.3%) | 0, 193, 0.22% | 0, 489, 0.34% | 3.1% |
| all of those, slow and failing | 5, 396, 0.24% | 0, 945, 0.81% | 3.5% |
| Two libtorrents under one peer id and endpoint | 13.7% too much | none too much, 9.8% lost | 0% |
| Two deaf machines so | 10.3% too much | 7.0% too much, 31% lost | 33% |
| A scanner that follows redirects (6,000) | 0 high | 0 high | |

**The large campaign** had 1,008,000 histories of up to 60 announces from seed 990000000, with replays, delays or losses, through the real shard. None was too high.
It was run again after the axiom Opening was added and the rule for relaunches (below) was taken out. One was then too high: a straggler with its `stopped`'s counters broke that axiom.
The opening now ends at such a request, and only the three deaf rows were run a third time. A lower straggler there can still count twice.
In these short histories stock clients with losses lose 2.53%, since the base is a larger share of them. With the rule for relaunches they lost 1.83%.

**Handshakes.** A redirect costs libtorrent and rTorrent a second connection, and Transmission and aria2 none. So the mix needs at most 1.0% more handshakes, most of them for its deaf clients.

**Size.** An idle seeder's record has 59 bytes, and a busy one's 90. A busy deaf client's reaches 1.6 kB, since it holds 512 fingerprints. That is more than the prototype's 29 and 51.

## What each change gained

Each figure compares two runs of 2,000 or 3,000 histories, with other changes of the same step included where that is said.

| Change | Gain |
| --- | --- |
| A backup URL goes on from the least of the tiers heard since the pause, and a tier is known by its URL | Backup URLs from 2.2% to 0.6% lost. |
| A change of URLs clears all ids, so a new tier begins after the last request that had one | Edits from 2.2% to 0.2%, together with the line above. |
| Transmission's peer id never returns | Adding again from 2.7% to 0.7%, and to 0.4% with the rule for rechecks. |
| Two live chains of ids at one URL are two machines | Two libtorrents from 14% too much to none. |
| A second unexplained fall within four requests stops sharing | Two deaf machines from 219% too much to 5-7%. The cost is that most of one machine is lost. |
| Fingerprints for deaf clients, and no redirect for a repeat from elsewhere | A scanner from 7.5% too much to none. |
| The lower of both orders counts, an id never returns, and different `stopped`s are different runs | About fifteen scripted histories became exact. They were not measured apart. |

## What was tried and dropped

- **A ticket proves its request the newest of its URL.** Real clients have one request under way for each URL, and this would make quick runs without ids exact: behind a proxy that strips ids, scripts with pauses seconds apart lost 26%.
  It was not built, because the generated clients overlap their requests and would count too much. [It was built later](counting-by-turns.md).
- **Redirecting deaf clients at every interval.** The testers' scripts take a 302 for a failure, and at an interval of seconds a ticket proves less than the grace assumes. So short intervals keep the grace.
- **The same patience for aria2 as for others** lost a run at each quick resume. **No redirects for aria2** lost each late start that ended a history.
- **Paying a relaunch's first bytes.** The base was 1.7 of the 2.0% that stock clients lost with faults in one sample. Paying the first announce of a measured client at an endpoint that had been heard before took 2.3% to 0.85%.
  A tester's script that kept its totals under a new peer id then counted twice. Requiring an earlier client that echoed, and counters that do not continue its own, gave 1.47% where 2.13% is lost without it, and 0.10% for 0.16% in the mix.
  It was taken out, because the design promises that an unknown peer's first announce counts nothing.
- **Signed receipts.** A forged one claims nothing that forged counters cannot, and the shard holds no secret.

## Wrong guesses

- A line was named by its first request's time. Two tiers start in one millisecond, and a seventh of their histories counted too much.
- The least over the tiers used facts that might be later than the request. Every replayed Transmission counted up to 15% too much.
- A tier's `completed` can hold up its `stopped` for any time, so it dates no pause. That was one history in 3,000.
- A request with zeros got its own old id back, which broke the axiom that an id never returns. Only the large campaign showed it, at 1 in 2,500.
- Facts of addresses that the client had left filled the record, and pushed out the useful ones.
- Fingerprints of two bytes collided for 1 of 3,000 members in a tester's script. They have three now.
- A refused `stopped` was taken to reset Transmission 4, which neither retries nor resets it on a deleted torrent. A tester found that in its source.
- The oracle found three faults of the rule for tiers that no generator had: twice a tier was heard and not recorded, and a copy that took the zero of a later tier.

## Leads that were followed

A client that keeps its totals except in a crash, refused rechecks, and rTorrent after a failed start, a restore and an edit now have tests that pass. The original scripts are lost, so these were written from their descriptions.
The history that counted 878 of 858 could not be rebuilt.

## Still open

One of 15,000 histories of Transmission with one name for all URLs counted too much: a second tier was first heard by its late `stopped`. That breaks the axiom that a URL is in one tier.
A deaf Transmission with two tiers under one name can count a run twice. Counting no `stopped` that could carry the run before would end that, but would cost a deaf one with one URL the end of every run
that outgrows the last, so it was not built. A second machine under an imported peer id looks like a client that has moved, and counts its past.
A scanner's replays from before an import are left out only while they are below the running counter, and that has been confirmed within two intervals.
The search for twins finds none for most long histories of tiers, so their tests bound the loss and do not prove it.
