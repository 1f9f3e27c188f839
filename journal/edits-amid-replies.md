# A change of URLs while a reply is under way

**Problem.** One known bug counted too much and broke no axiom: 220 MiB of 170. Its finder proposed to tie no `stopped` to another line.
That mended the one history. The same history with a `completed` or a `paused` still counted 220.

The oracle and the generators both lack such a change of URLs, so we wrote a model of Transmission's announcer (`proof/daemon_test.go`). Sending, arriving and reading a reply
are separate steps in it. It follows the generator's queue, and was not compared with a daemon. It is far more hostile than a network, so its rates are not a site's.

**Decision.** Every inference that the model refuted is gone, because a low total is the safe one.

| Change | Too high, of 200,000, alone | With the rows above | Bytes lost with edits, and with backup URLs (600 each), with the rows above |
| --- | --- | --- | --- |
| Only a running announce confirms a tie | 166 | 166 | 0.05%, 0.28% |
| A counter that lacks a chain's bytes is not taken to be younger than the chain | 83 | 83 | not run |
| Nor is a `started` with bytes | 136 | 29 | 0.22%, 0.44% |
| A pause has the total of its `stopped`'s id, and not of its counters | not run | 6 of 400,000 | 0.28%, 0.51% |
| Nor is a `started` from zero younger, unless it has a new passkey | not run | 2 of 400,000, measured without that exception | 0.30%, 0.55% |
| A `started` does not date its pause | not run | 0 of 1,000,000 | 0.30%, 0.55% |

Without the exception for a passkey, a real client's recording lost bytes. We looked for a form that keeps the finder's three seeds, by asking whether the `stopped` is too small to be
a lagging tier's. In all three it is large enough. In all, 14 exact seeds and three written cases became low, and are now under the known bug about changes of URLs.
The plainest is an edit within two minutes of an announce, which loses that announce's rise. 40,000 new histories of tiers and of the realistic mix had none too high, and the mix lost 0.11%.

## The oracle at 200,000 histories

The earlier run had been of Transmission alone. The other clients added more failures.

| Histories | Verdict |
| --- | --- |
| Two of Transmission's | They are this bug. One had been guessed to be no client's. |
| Three of Transmission's | A tier ran on through a pause that another showed, or was reset by a reply whose id it never took. The oracle now excludes those, and a test checks its axiom Origins against the model. |
| At least three each of libtorrent's, rTorrent's and aria2's | They were a real fault. Another run's `stopped` ended a run that had moved just as much, which then counted twice. It is fixed. |
| One of aria2's | It waited for a request after sending the next, against the axiom Patience. The oracle now excludes that. |
| At least three more of aria2's | A deaf client's second `stopped` comes from a new address, after a straggler that passed for a resume. The counter applied the axiom Stop across the move, and no longer does for aria2. |

The oracle still excludes under 1% of the model's worlds without such a change of URLs, by its rules on edits, peer ids and the opening. We let version 3 run on under one peer id after a pause,
as it does if an announce fails then. That rule was too wide, and failed 2 of 20,000 histories. One of them needs two answered requests of one tier under way at once, and is undecided.

## Remedies that were not kept

| For | Remedy | Result |
| --- | --- | --- |
| A removed URL's download | Equal `left` under one peer id gives equal totals | It held in all 232 pairs of recorded requests, mended a short form of the case, and made 1 of 2,400 generated histories exact. But a piece that fails its hash can restore `left`, and then 12 of 8 counted. The upload stays low anyway. |
| Another tracker in a tier | Use nothing of `origins.go` | With a third of the model's URLs another tracker's, 241 too high of 100,000 became 125. So that is no cure, as the generator had suggested. |

## Not tried at the time

A search over three or more requests, for quick runs and deaf Transmissions, was [built later](longer-search.md).

Three more remedies, for changes of URLs and for another tracker, were [taken up later](courses-of-the-announcer.md).
