# Summing runs without ordering them

**Problem.** On a faultless network, 14% of deaf clients' generated histories were low, and 1% of those of unknown clients that echo or are refused. A script with a fresh key for each quick run
had 1% of its bytes counted, where level 3 was exact. The guess was that the counter loses these because it weighs only two requests at a time.

**That guess was wrong.** The least total over all orders of a record's facts mended 42 of 383 low deaf histories. Most of the rest have an order that really is that low, if one run can
have two `stopped`s or the client keeps its totals. They lacked evidence of where a run ends, and a better search could not supply it.

**Decision.** `proof/runs.go` keeps one reading for each run, such that every two are proven to be of different runs, and pays their sum. It replaces the sum of a measured client's `stopped`s.
An unknown client's sum is built on the guess that it resets, and is paid once it has shown that. A stock client that echoes keeps no runs, so its idle record has not grown.

## What each part gains

These are low histories without faults, of seeds 0 to 2,999, as measured on the first version. Each "without" row takes that part alone out of the whole.

| Counter | Echoing, of 2,688 | Deaf, of 2,688 | Deaf upload lost | Refused, of 2,250 |
| --- | --- | --- | --- | --- |
| Before | 23 | 387 | 1.41% | 31 |
| Without the sum | 23 | 383 | 1.38% | 31 |
| Without the sum, with all orders | 23 | 341 | 1.12% | 29 |
| The sum | 4 | 125 | 0.32% | 1 |
| The sum, with all orders (not kept) | 4 | 123 | 0.32% | 1 |
| Without paying runs from before the first proven reset | 7 | 164 | 0.49% | 2 |
| Without `left` | 8 | 161 | 0.38% | 1 |
| Without fresh keys | 8 | 138 | 0.37% | 1 |
| Without redirecting a start or `stopped` that would part two runs | 5 | 200 | 0.58% | 16 |
| Without taking a lower `stopped` for a reset (it was later dropped) | 5 | 150 | 0.40% | 1 |

All orders were searched over the subsets of up to nine facts, which can take 40,000 steps for one announce. The further redirects raise a deaf client's share from 17.4% to 18.6%.

Of seeds 0 to 7,999, the final counter is low in 11 echoing histories (57 before), 344 deaf ones (977) and 3 of 6,000 refused ones (67). Of the deaf ones, 46 are Transmission's. Each of the others
counts at least what its twin has moved, in which the client keeps its totals and its resume is lost.

## What failed

| Attempt | Result |
| --- | --- |
| Take one followed start from zero after a `stopped` for a reset | Only 18 of 2,688 deaf histories stay low. But 12 of 60,000 short histories with losses, mostly of clients that keep their totals, were too high, against 2 without it. So that twin occurs. |
| Take a followed `stopped` that is lower than the one before for a reset | It was one of those 2. The first start and the first `stopped` were both late. |
| Weigh both orders for a ticket's fact too | It mended 4 of 394. Two deaf machines at one endpoint had 8.1% counted twice, in place of 6.8% (6.7% before this work). |
| Part a higher counter from an unknown client's `stopped`, with no start between them | A client that keeps its totals but resets in a crash was too high. |
| Trust a start's fingerprint to say that its key is fresh | One of 90,000 was too high, since few of an echoing client's requests are remembered. The last 64 keys are now kept. |
| Take any measured client's start for a reset if `left` has fallen by all its download | The independent tester had Debian's libtorrent counted 10.8 MB for 8.4 MB, since `left` ignores unfinished pieces. Now `left` must have matched the earlier run exactly, and only aria2's start may have bytes. |

In 150,000 of those short histories the last version that was measured had one too high. It is so without the sum too, and comes from the axiom Opening. It is a known bug, because a script that resets sends the same requests.

## Twins that were checked

- **rTorrent at a backup URL.** Its twin has two announces under way at once, which had not been seen. Debian's rTorrent was given two tiers, and the first refused an announce.
  The second held its announce for 40 s. rTorrent sent the first tier three more in that time, and then followed the second's redirect. Within one tier it waited.
- **aria2's outage without ids.** The leecher is exact by `left`. The seeder's late resume is a `started` with higher counters. The recording `aria2-seeder-two-tiers-one-down` has that from a second tier,
  with running totals. The twin needs both tiers to have one name, as behind a proxy that changes `Host`.

## Requests with one time

The lead traced a total of 100 for 50 to requests with equal times, since a time also named a reply. With the shard's clock rounded to 4 s or 60 s, 11 of the first 100 generated histories were too high.
A record now gives each request a later time than the one before, and measures a patience by the clock alone. None of 6,000 was too high then.

## The last campaigns

Beside a scanner, 3 of 8,000 echoing histories were too high before this work, and 1 after it. An announce of zeros was ignored with its tracker id, so its copy seemed to bring a new id from the scanner's address.
That id is now noted, and none of 12,000 is too high. Two deaf machines at one endpoint have 7.2% counted twice (7.1% before), and lose 11% (30%).

After that edit, none of 256,000 histories with delays or losses was too high (seed 1560000000, up to 60 announces). Stock clients with losses lost 2.39%, so the target of 2% is still missed.
