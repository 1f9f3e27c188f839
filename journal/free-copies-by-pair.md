# Free copies by pair

**Problem.** The judge remembered 32 downloaders and counted the rest together, so 600 ordinary ones let 80 accomplices back 9.8 copies each. [No bounded record can keep the limit](bugs/K30-accomplices-in-turn.md).

Every pair now has a row in the archive. Each accomplice backs between 4 and 4.5 copies, allowance included. A command cannot read the archive, so the courier reads the rows first.

| option | why not |
| --- | --- |
| The delivery carries the rows, with a version | Twelve sources deliver to one member at once, so all but one would be refused and logged again. Not built. |
| Rows of rises, as for the totals by torrent | The judge needs the sum inside the command. |
| **A command loads the rows into a cache, which is part of the state** | Built. The cache wins over an older read, and a read from before an evicted row's change is refused. |

A step records the rows only when a cap is reached, so an honest member's history is no larger. A batch with free parts costs one more entry in the log, and up to one seek of 0.8 ms for each pair.
If the history has no sound copy, deliveries wait for about five minutes. Then the unreadable pairs count as full, so that their bytes are held and all other credit goes on.

I had overlooked that a backtest's archive forgets everything. A test of the scorer then showed 8 copies, and the backtest now keeps these rows in memory.
On 20 days of `freeleech-site` and `minters-free` without witnesses, honest and fake credit were the same as before. On real nodes the limit held after every replica was rebuilt from an empty disk, and after a restore.

## The other bounded tables

| table | when it is full | verdict |
| --- | --- | --- |
| holds, 128 | forgot the smallest one's torrent | [Fixed](totals-by-torrent.md#named-holds). |
| denials, 128 hosts | ignored a further host, whose revocation then paid nothing | Fixed: only the number of hosts bounds it. |
| ages of held bytes, 6 | merges the oldest | They expire later, never sooner. |
| the allowance's payments, 11 | merges within three days | It pays less, never more. |
| observers, 3 hosts | forgets the oldest | After revocations the member is unproved again, so its bytes wait for an audit. |
| fences | refuse older tickets | Safe. |
| speed, 3 windows | an older window starts from nothing | The backlog of a shard that was down is limited claim by claim, and not in sum. Those claims still need backing. It was left. |
| takers and partners | forget the smallest | They only feed staff's lists. |
