# Sorting a deaf client's readings into runs

Level 6 adds [signs of a plain restart](plain-histories.md).

**The problem.** No delay, order or repetition of requests may raise a total (N21), so the axioms Grace and Opening should go.

## The first attempt

**The attempt.** A second counter for deaf clients sorted their readings into runs. Only a start began a run. A reading counted at once if no earlier run could have sent it, and otherwise by the client's pace, or in a sweep. The sweep also ended the wait behind a missing `seq` (N26), and a base counted once its overtaken start arrived. It is in the history as the commit "Sort a deaf client's readings into runs", which the next one reverts.

**What it did.** None of 2,373 generated histories on real processes was too high, against 60 for the fifth release. R9 fell from 1 in 500 to about 1 in 100,000, and R11's two cases were no longer too high.

**Why it was not kept.** It added about 1,000 lines of cases, and the black-box check failed: 12 of 778 totals were low after the upgrade from 2b0a0042, and restores to random moments lacked bytes that waited. `history-bounds.txt` grew by 145 lines, and 25 exact seeds lost bytes. Its tester found these, in MB:

| find | history | counted | fifth release |
| --- | --- | --- | --- |
| N180 | First heard in mid-run, and then downloads again | 5,100 of 130 | exact |
| N181 | One late announce after a resume | 533 of 298 | high |
| N182 | A restart within 125 s of the first request | 0 of 200 | exact |
| N183 | A sleep or a forced announce, and then a pause | 1,000 of 1,400 | exact |
| N184 | The resume's `started` is lost | 500 of 900 | exact |
| N185 | A crash, and then an idle interval | 600 of 1,100 | exact |
| N186 | A late request under the old key, after the switch | 513 of 283 | high |
| N187 | A resume just before the switch | 400 of 697 | exact |
| N188 | Deleted, and downloaded again | 500 of 800 | exact |
| N189 | Kept totals with a copied `started`; a retry that follows its redirect after the `stopped` | 3,400 of 1,700; 1,428 of 768 | exact; high |

A narrow rule of 30 lines stood in for it, and a tester soon found three histories that it missed (N200).

## The second attempt, which was kept

It differs in four ways (`proof/series*.go`).

- **It replaces only the grace.** Its total counts only for clients that no id or ticket dates. Letting it count for those that follow redirects too took their loss from 12.4 to 2.7%, but made 29 histories of 3,000 too high in place of 1, and broke the oracle's tests of Transmission.
- **A doubtful announce waits for one more,** and gives way to a lower one. That alone settles every single late request in a run that goes on.
- **Pace only lengthens the wait.** Where an earlier announce seems missing or one has come late, the claim must keep the client's pace.
- **The base is never counted after the fact,** since a client that was first heard in mid-run and restarts sends the same.

**Wrong guesses.** We expected that counting the first announce after a clean pause at once would raise many totals. It raised none of 3,000, so plain pauses do not wait. We took one short gap for a client's pace, and so a manual reannounce lost a run's last report (N264). Taking two doubled the histories that are too high, from 15 to 28 of 6,000. We took a different URL for a fail-over or a second key, but a client that names each node has a different URL each time.

**Results.** Each row is 3,000 histories of `torrent/lateness_test.go`: a fifth of the requests are late by up to ten intervals, a fifth are repeated and a tenth refused. A cell is the histories that are too high, and the upload lost. The rules were tuned on these seeds.

| client | level 3 | level 4 | level 5 |
| --- | --- | --- | --- |
| One run, mirrored or at a short interval | 115, 1.8% | 870, 4.1% | 4, 2.0% |
| One run, deaf and follows redirects | 115, 1.8% | 457, 4.5% | 4, 4.5% |
| One run, echoing | 118, 1.9% | 4, 2.1% | 0, 2.1% |
| Several runs, mirrored or at a short interval | 804, 4.0% | 1,643, 9.1% | 16, 5.7% |
| Several runs, deaf and follows redirects | 804, 4.0% | 201, 12.3% | 1, 12.4% |
| Several runs, echoing | 285, 1.7% | 3, 1.1% | 0, 1.1% |
| Several runs, with `seq`, read before its wait ends | 0, 0.1% | 0, 2.6% | 0, 2.2% |

What one run loses is its base, when the `started` is overtaken.

**Costs.**

- The counter has two axioms fewer (Opening is a case of Resume), but about 650 lines more, since level 4's code stays for its logs.
- A deaf client's record grows by about 80 bytes, and by 40 for each of up to four further legs.
- After a resume, `claimed` can lag by an announce or 1.25 intervals.
- A restart without a `stopped` needs announces at the client's pace, or a fall at the next `stopped`. One scenario got a new key to keep its claim, and one backtest went from 1,000 to 900 (`TestKnownBugARestartWithoutAStoppedCanLoseARun`).
- Six recordings of a Transmission whose URL or passkey changes, with its ids stripped and at an interval of seconds, were exact and may now lose bytes. The oracle finds a twin for each.

**The black box** plays its restarting clients without tracker ids again, except in upgrades, where earlier levels would lose their bytes. Its check of 5 s failed, since claims wait, and was eased: a doubtful announce is due at its run's `stopped`, and a crashed trader's second run at its third start. Final totals must be exact, but for a trader whose only restart is a crash with no fall. That workload also showed that a replay of the old run's top refuted a claim under a fresh key (`fresh_keys_test.go`).

**What is left.** Histories that are too high are not gone: a late announce can keep the pace by chance, or be the last that is heard. Never counting a doubtful announce would end that, and lose every last run that is lower than an earlier one and has no `stopped`.

One of 14 runs of the changes of membership broke the check of 5 s for a client that echoes, with exact final totals. In a model, only aria2's start with bytes does that, when it is logged twice, and at level 4 just as often. That start is now due at the next announce. The cause was not confirmed in the failing run.

## The third attempt

New seeds, and the generated habits behind a mirror, showed totals that the tuned seeds had not. Of 2,000 such histories with delays, 17 were too high, and 14 of Transmission's. These remedies took that to 5 and 3:

- A request goes to the leg whose `left` it fits, and a late `stopped` to the leg where it adds least.
- A claim must keep the pace if it comes later than the client has ever waited, after an empty `stopped`, or after a start that is not plainly one.
- A `stopped` below a granted claim replaces it, so further bytes make up for the excess. No test of its own shows this one.
- Transmission 3's `stopped` no longer names its run, since it can bear the next peer id.

**Clients that follow redirects.** Counting their whole series took their loss from 11.6 to 4.0%, but made real Transmissions with two tiers too high. Counting every leg that a ticket had dated gave 4.5%, and 8 of 4,000 too high. So only a leg after a plain pause counts, once a running announce's ticket has dated it (`proof/series_tickets.go`).

**A million new histories.** No rule was tuned on these seeds, which begin at 900,000,000. A cell is the histories of 10,000 that are too high, and the upload lost. The first eight rows have 25,000 histories each of `torrent/lateness_test.go`. The others have 40,000 of `torrent/clients_test.go` for each network, with up to 40 announces, of which level 3 played the first 5,000.

| client and network | level 3 | level 5 |
| --- | --- | --- |
| One run, echoing | 365, 2.0% | 0, 2.2% |
| One run, deaf | 394, 1.9% | 5, 2.3% |
| One run, mirrored | 394, 1.9% | 7, 2.1% |
| One run, with `seq` | 0, 0% | 0, 0% |
| Several runs, echoing | 955, 1.7% | 0, 1.0% |
| Several runs, deaf | 2,618, 3.8% | 2, 7.0% |
| Several runs, mirrored | 2,618, 3.8% | 22, 5.7% |
| Several runs, with `seq`, read before its wait ends | 0, 0.1% | 0, 1.7% |
| Echoing: perfect, replays | 0, 0.07%; 0, 0.07% | 0, 0.29%; 0, 0.29% |
| Echoing: delays, losses | 0, 1.1%; 2, 3.1% | 0.3, 1.3%; 0, 3.1% |
| Deaf: perfect, replays | 0, 0.4%; 0, 0.4% | 0, 1.0%; 0, 1.0% |
| Deaf: delays, losses | 2, 1.4%; 4, 3.6% | 0.8, 2.3%; 1, 4.5% |
| Mirrored: perfect, replays | as deaf | 2, 1.4%; 2, 1.5% |
| Mirrored: delays, losses | as deaf | 20, 2.5%; 16, 4.6% |
| Deaf Transmission: perfect, replays | 0, 0%; 0, 0% | 0, 0.3%; 0, 0.7% |
| Deaf Transmission: delays, losses | 4, 1.2%; 2, 3.5% | 0.5, 2.9%; 0.3, 5.6% |
| Mirrored Transmission: perfect, replays | as deaf | 0, 0%; 0, 0.4% |
| Mirrored Transmission: delays, losses | as deaf | 5, 1.8%; 6, 3.8% |

**Both targets are missed.** 309 of the million are too high, 279 of them behind a mirror, and most classes lose more than at level 3. Where delays stay within level 3's grace, mirrored histories are too high more often than they were, nine in ten of them of clients that announce faster than the interval.

## The fourth attempt

Sorting 150 too-high histories by the line that had raised them gave two kinds. A third were a guess about a leg that was later taken for a fact, which [N603](bugs/N603-late-requests-of-a-doubted-run.md) mends. Half were a lone announce after a start, which nothing refuted before its wait ended. The table above is from after this attempt, and had 380 too high before it.

**The wrong guess** was that the gain would carry over. On the seeds that were read, mirrored histories with late runs went from 20 too high in 6,000 to 11. On the million's seeds that row did not move, and only Transmission's rows halved.

**What is left** is mostly that lone announce. A plain pause with one announce and no `stopped` sends the same, and the axiom Resume counts it. The counter has about 130 lines more, and no axiom fewer.
