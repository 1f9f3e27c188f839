# Courses of Transmission's announcer

**Problem.** Three remedies were [untried](edits-amid-replies.md) for two known bugs: low totals around a change of URLs, and high ones beside another tracker.
We did not know how much any remedy could win.

## The bound

The oracle found a twin for only one of the 21 failing histories, and that twin ignored `left`. This proved little, since the oracle lacks a change of URLs during a reply.
So `oracle.Enact` now searches the steps of the announcer for a *course* that sends just a history's requests. A difference bound matrix gives each course's least total.
We searched two tiers of up to two URLs, with 60 s each way. The steps are the model's, which has not been compared with a daemon. The search found a course for 100 of 102 of the model's histories.

| Of the 21 histories | Verdict |
| --- | --- |
| 10 | The least course has just what is counted. They are ordinary tests now. |
| 8 | The least course has the true total, so all of the loss can be proven. Three are mended below. |
| 2 | A course has no more than is counted, but ignores `left`. One is mended below. |
| 1 | It has three tiers, and is undecided. |

After the changes we searched the low histories without a download among 240 new ones of each kind. With backup URLs, 4 of 11 had a twin, and 69% of the lost bytes could be proven.
With edits, 16 of 20 had one, and 31% could. These are upper bounds from a small sample.

We had guessed that two lines of `stopped`s were the obstacle. They were not. In most of the eight, two lines are shown to be one tier's only after a `stopped` has been counted too low.

## Remedies for the low totals

Each group has the same 1,200 seeds, and the model has 100,000. No remedy changed the 231 low histories with edits.

| Remedy | Backup URLs: low, and upload lost | Too high in the model | Decision |
| --- | --- | --- | --- |
| None | 169, 0.366% | 0 | |
| The least total over two lines | 169, 0.366% | 0 | It gains nothing, and is on `alternative/least-over-lines`. A record remembers no third line. |
| A `started` that echoes a running tier's reply shows a reset | 153, 0.340% | 9 | It is on `alternative/a-started-shows-a-reset`. With the first form of the last row, it mended two more of the eight. |
| An announce under a newer peer id than its echo's shows a reset | 169, 0.366% | 0 | Kept, since it mends one of the eight. The oracle refuted it in 2 of 20,000 histories, until the `stopped` had to come first. |
| With that, a join adds the only `stopped` to the runs before the echoed request | 146, 0.308% | 0 | Kept. It mends two. Its first form also took an echo from after the `stopped`, and made 62 too high. |

## Equal `left`

The plan was to tie two tiers' downloads after two pairs with equal `left`. Two failed pieces would refute that as one refutes a single pair, so we did not build it.
Instead we gave a Transmission 3.00 with two tiers two good pieces and a bad one. Both tiers said `corrupt=65536` in their next announce, and in the two after it.
The history that had refuted the single pair lacked that parameter.

So one pair now ties the downloads, once the later request's tier has announced again and no request has reported `corrupt`. This is only for version 3, where a recheck draws a peer id.
It mends the written case, and 2 of 1,200 histories with every kind of change.

## Another tracker in a tier

These runs came before the changes above. A third of the model's URLs were another tracker's.

| The counter does without | Too high, of 100,000 | Upload lost with edits | With backup URLs, and their low histories | With every kind of change |
| --- | --- | --- | --- | --- |
| Nothing | 241 | 0.241% | 0.37%, 169 | 0.46% |
| Origins | 125 | 0.248% | 0.81%, 282 | 0.48% |
| The first sentence of Tiers | 123 | 0.241% | 0.54%, 235 | 0.69% |
| Both | 0 | 0.248% | 1.58%, 394 | 0.80% |

**Dropping both cures the bug, and we did not keep it.** A stock client with a backup URL would lose four times as much. Ten ordinary tests fail, and a real Transmission's recording with a backup URL counts 295,146 bytes of 409,925.
Backup URLs are a site's own setup, while another tracker in a private torrent's tier takes a member's edit, which we assume to be rare. The code is on `alternative/no-tiers-or-origins`.
The kept remedies rest on both axioms, and raise the 241 to 249. In the generator, the same 2 of 3,000 are too high before and after.

## Not tried

- Raising a whole line of facts when it is joined late. Two of the eight would need that.
- Letting a `started` show a reset only if no `completed` can have been queued. That needs a new axiom, and the three histories that it could help are of version 4, which we did not measure.
