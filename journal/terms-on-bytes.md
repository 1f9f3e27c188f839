# Terms belong to bytes

**Superseded in part.** From feature level 6 [a download across a restore is free](free-across-a-restore.md).

## Problem

Level 3 priced bytes by the announce that counted them, and mended that with three exceptions: lots for held bytes, a grace after a token's end, and a backup's multiplier for
the first announce after a restore. Each went by arrival time, and each was wrong once. A repair right after a snatch was free. An added URL's empty announce used up the backup's freeleech.
A freeleech that the site repeated after half an interval, or after a `stopped`, was ignored.

## Design

A client's count only rises, so a byte has a position in it. One function, `price`, keeps terms for stretches of positions.

| stretch | begins when | reaches |
| --- | --- | --- |
| an offer | an announce has bytes that only its receipt can prove | the total in that receipt |
| a token's rest | a download ends a token | what that download still lacked, and a sixteenth of that for waste |
| a backup's | the first announce after a restore | the fall of `left` since the backup, likewise |

We first meant a token to cover what each client lacked when it first applied. Then a second client that had started under the token stayed free after the first one's snatch, which
`TestATokenEndsWithTheFirstSnatchUnderIt` forbids. So only the download that ends the token keeps a cover.

A replay makes an offer too, at the multipliers of its own time. It is dropped when the client echoes an earlier reply, which shows that nobody read that one.

## Downloads across a restore

| option | verdict |
| --- | --- |
| Tell the client to try again until the site has moved in | Level 3, for half an interval. A `stopped` is not sent again, and a longer wait starves the uploaders of their backing. |
| Hold the whole usage back | The member's `downloaded` would lag for as long as the move takes. |
| **Count it at 0%, and send the charge when the move ends** | Chosen. The charge is at the lowest of the backup's multiplier, the announces' and the directory's at that moment. |

A rule that the site never repeats is still charged. Its backup and its announce equal those of a download that was never free.

## A deaf client's idle time

An idle announce of a client without a tracker id equals a late copy of its last. If it vouches for the counters, a copy hides a missing report from the next claim. If it does not,
an idle seeder's claim spans days, and every old gap excuses it. The claim now has both times. Its span is as before. Its idle time reaches back to the last change of its counters,
or to the reply that it echoes, and a gap there only labels the verdict. The inputs record the members with such a claim, and list no report, so nothing is excused and no witness owes more.
