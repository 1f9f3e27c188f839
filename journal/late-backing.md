# Backing that outlives its bytes, or its rules

## Late backing paid the wrong bytes

A swarm knows which claims it holds, and a member's record keeps one pool. Bytes can leave the pool unbacked: they expire, a conviction
forfeits them, or the observing stage pays them. The swarm does not hear of it, and its late backing then paid whatever else was held.
With 10 GiB expired and 7 GiB of lies held, backing for the first paid all seven. The [review](second-adversary.md) had named expiry and version 1's
forfeits. Writing the test showed three more ways: the observing stage, the allowance, and what is owed when a conviction is lifted.

| option | verdict |
| --- | --- |
| Give all late backing to forfeited bytes first | After one expiry, an honest member's later releases would vanish. |
| Pay late backing for forfeited bytes as compensation | The awarded total is always right, but expiry would no longer forfeit anything. |
| Tell the swarm in the prior, as for a pardon | A finding scored before the forfeit can arrive after it. |
| Keep held bytes by torrent in the record | Unbounded, for exactly the members who cheat. |
| **Each release says since when its bytes were held** | Chosen. The record keeps the span of windows whose bytes have left the pool. |

How many such bytes there are needs no state: it is what is unbacked and neither held nor advanced. So it is right for a converted record too.

One accounting period can hold a member's bytes from both sides of that span's end. Its release then goes to the forfeited bytes first, unless
[its download began after them](bugs/K39-late-backing-in-a-merged-period.md). That errs toward holding, which a pardon can undo.

## A fall in `left` outlived version 1

Version 1 takes a bare fall in `left` for a download, and the conversion kept all backing that nobody had claimed. Ten puppets so backed 10 GiB up to eight windows after the switch.

The old state cannot settle it exactly, because it forgets a leecher one window after it finishes. Dropping all unclaimed backing would hold about half an interval of every honest
upload, whose download was reported just before the switch. So the conversion keeps what the leechers that it still knows have reported, and turns the rest into an excuse.

| ten leechers finish, and a seeder claims after the switch | backed before | after |
| --- | --- | --- |
| None reports a download; a claim of 1 GiB after 1, 2 or 8 windows | 1 GiB | none |
| The same beside one real download of 1 GiB; a claim of 11 GiB | 11 GiB | at most 1.1 GiB |
| All ten report; a claim of 10 GiB in the next window | 10 GiB | 10 GiB |

What stays never exceeds the downloads that members reported, but in a busy swarm those of version 1's last window may have backed other claims already.
A client that reports its upload only when it stops loses the backing of leechers that finished earlier, and depends on the allowance for it.
