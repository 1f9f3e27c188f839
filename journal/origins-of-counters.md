# Where a counter of Transmission's can have begun

**Problem.** Stock Transmissions whose URLs were edited or failed over lost bytes in up to 27% of generated histories, where level 3 was exact.
The counter knew a tier only by one URL's chain of ids. Each other URL might be a further tier whose counter reached back to any time.

**Decision.** The axiom Origins limits where a counter can begin, and `origins.go` draws three conclusions from it. A tier that runs after a pause has sent that pause's `stopped`, or is younger.
A counter that lacks bytes of another chain is younger than those. If one line has sent every `stopped` since, the two lines are one tier from then on.

Nine cases of Debian's daemon agreed with it. A second tier whose `stopped` was lost, refused, shed or slow sent nothing else until one was answered, and reset only then.
A recheck moved `left` both ways with nothing downloaded, so `left` proves only that an unchanged, unfinished download has not grown. Version 4 was only read.

| Change, in order | Low, of 12,500 histories with ids |
| --- | --- |
| Before | 1,354 |
| The three conclusions | 1,038 |
| A redirect when the receipt proves more, since the client may never return to that URL | 914 |
| Joining two lines once an old id shows that no URL was added; an older id under one name is not taken for overtaken | 905 |
| A fall at one URL shows whose `stopped` was answered, and the guards below | 896 |
| A running announce between two `stopped`s parts them | 829 |
| The guards that fresh campaigns called for | 860 |

These are 500 seeds of each of 25 habits, which were also used to find the causes. Of the 29 listed cases of the known bug, 27 are exact.

## What went wrong

- A change of URLs does not clear every id. The daemon kept one whose reply was under way. With that in every change, the first rules counted 19 of 550 histories too high. Two guards made it none of 6,000.
- We meant to assume that a tier has one request under way at all of its URLs. In the source a failed scrape frees the tier, so that was dropped.
- A first remedy for deaf clients rested on the axiom Turns, which was then withdrawn. Now a `started` that follows its redirect only parts the `stopped`s around it, in either order. The known bug's 440 faultless histories went from 11 low to none, and 1 of 2,400 is still low.
- One history in 62,500 counted a run twice. Widening the hash of the peer id from 16 to 32 bits ended that.
- Three further campaigns, of 604,000 histories in all, had six too high. Two tiers had been guessed to be one deaf client (2), a retried `started` passed for an added tier's (2), and a chain was measured from a branch whose reply was lost (1).
  Those are mended. In the sixth, a second tier under one name is first heard after a pause, which is a known bug. The next 252,000 histories with faults, from seed 2000000000, had none too high.
- Another tracker in a tier breaks this axiom and the axiom Tiers. The tester found 2 of 12,000 such histories too high, and we one more. One is mended.

## Deaf tiers under one name

Generated histories of this kind had never been run, and 21 of 1,000 were too high. After a run has started twice, whatever follows a `stopped` without a `started` is now another tier's. That leaves 12 of 6,000.

| Remedy that was not kept | Result |
| --- | --- |
| Pay a `stopped` that may hold all earlier runs only at the next `started` | Faultless deaf histories with one URL went from 67 low to 87 of 1,500, and five exact cases failed. The prototype did not make the history of 130 bytes exact. |
| Take a client for deaf as soon as it has started twice | 6 fewer of 3,000 were too high, but 3 of 120 histories with ids became so. |

## The switch from level 2

Version 4 goes on from its counters if its history has only plain runs, and its next announce has no event. Version 3 has a record for each peer id, which does not show that.
Other switches from level 2 still lose an announce's bytes.

## Not tried

- The rules need one line to have sent all recent `stopped`s. A least total over several lines would help two tiers whose URLs are edited in a pause.
- Runs under different peer ids are added in pairs. Three or more within a patience still lose some.
- Before the last change above, the oracle found twins for 18 of 63 low histories of edits and failovers. The rest are undecided.
