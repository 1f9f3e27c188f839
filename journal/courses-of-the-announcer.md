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

## The last two remedies

These runs used other seeds, and also longer histories of the model: 8 to 23 requests in place of 3 to 12, with one failure in 6 steps in place of 10.
About 93,000 of those were checked, and as many with a third of the URLs another tracker's. The guarded rules were measured on top of the raised line.

| Remedy | Low of 1,200 with backup URLs | Too high in the model | In its longer histories | With another tracker |
| --- | --- | --- | --- | --- |
| None | 138 | 0 | 1 | 520 |
| Raising a whole line when it is joined late | 132 | 0 | The same 1 | 547 |
| A `started` of version 3 shows a reset if `left` is not zero | 129 | 1 | 14, with the next | 570, with the next |
| It does so under a newer peer id than its echo's | 131 | 0 | | |

**We kept neither.** The raised line mends both histories that need it. In 10,000 with backup URLs, the lost upload falls from 0.44 to 0.41%.
It counts nothing too high in 40,000 histories of the oracle and 70,000 generated ones, but it adds 27 beside another tracker. It is on `alternative/raise-a-joined-line`.

We had guessed that only a `completed` lets a `started` pass its `stopped`. The model refutes the first guard without one, and the oracle refutes the second in 1 of 20,000.
Both are on `alternative/a-guarded-started-shows-a-reset`. Version 4 is still not measured, since conda-forge has no Transmission.

## Three high totals in the longer histories

A reviewer found them among about 420,000. The model's usual histories had been too short to show them. Each has a test in `proof/ties_test.go`.

| Counted | Cause | Fix, and its cost |
| --- | --- | --- |
| 74 of 67 | A tie took an added tier for the one that had resumed at a third URL. | No tie holds beside a third line. The generated histories lose nothing by it. |
| 82 of 51 | A newer peer id than the echo's showed a reset, but the echoed request was a retry from within the pause. | The echoed request must have bytes. The history that this rule had mended is low again, and the loss with backup URLs rises from 0.32 to 0.33%. |
| 15 of 10 | The opening took an added tier's `started` for a resume. | A second URL name ends the opening. |

Another 380,000, two thirds of them from the same seeds, showed none. That run had a slightly weaker form of the second fix. More may lie in longer campaigns.
The history that is low again would need the peer id of the `stopped` before the echoed request, which a record forgets. Storing that was [tried later](turns-of-a-tier.md#the-last-two-ideas), and kept.

## Review of the twins and of equal `left`

The search let a tier wait for hours with two events in its queue, though a failure reorders those. It no longer does, and all ten twins remain. The six generated ones have no download.

The tie by equal `left` needs this tracker's own `tracker id`, which neither a backtest nor a mirror brings back. So a trace without `corrupt` counts 8 of 8. Our mirror passes the query on whole.
