# A free download waits for a piece of its own torrent

From feature level 7 a record says who was asked: see [proof-records.md](proof-records.md).

**Problem.** Once a member had sent a witness good pieces of any torrent, its free downloads backed uploads unchecked. So one ordinary member could invent a freeleech download and an equal upload, as public ratio tools do, and the books balanced.
No scenario showed it, because the simulated users of those tools never seeded anything. With `spoofers-known` and `ring-known` added, level 5 paid 84 and 96% of the fake bytes and flagged nobody. In a freeleech storm (`surge-spoofed`) it paid 99.9%.

Pairs below are honest bytes credited / fake bytes paid, in percent. Unless stated they are for 400 members and three days with audits, on paired seeds from 7700001, with releases ending eight hours early.

## The design

- The **swarm** keeps one entry for each free downloader, in the scorer's state: its bytes, its best proof, and that proof's host. It tells the member's record of proved bytes and of misses, as changes in a finding.
- The **record** keeps sums: proved bytes by host, missed bytes, and the number of misses. They halve every 30 days. Hosts share 16 sums by their ids, so revoking one of more than 16 machines also takes back the proofs of those that share its sum.
- The **prior** carries two bits: no misses, forgiven, owed, or a habit. They lie in the unused bits of `Possession`, so packed inputs do not grow.

The prototype kept every download of every member in one table, and compared the download in hand with the member's sums. Two things were wrong with that for a real cluster.
A list of 32 downloads in each record would take about 300 bytes a member, and a cheat could flush it with small real ones. And windows of different torrents are scored with the same prior, so any number of downloads invented at once would each have been forgiven.
So a miss is now forgiven only in a window that is sealed after the one that reported it. That cost nothing measurable: 99.97% credited in `freeleech-site` either way, with 99.12% of uploaders paid in time against 99.24%.

A finding with a change of free bytes is not packed, so its step of history is spelled out. That is about one step for each free download and window, and its cost on disk was not measured.

## Each change by itself

| | `spoofers-known` | `ring-known` | `ring-known-hasty` | `ring-known-paired` | `freeleech-site` |
| --- | --- | --- | --- | --- | --- |
| The prototype | 99.94/12.3 | 99.98/5.6 | | | 99.97 |
| The design above | 99.93/11.5 | 99.99/5.8 | 99.98/8.1 | 99.62/41.5 | 99.97 |
| And the member's own claim waits, up to its unproved bytes | 99.93/0.03 | 99.97/1.0 | 99.96/3.2 | 99.52/39.5 | 99.96 |

The prototype had such a member bear the gap first. But one copy is within the slack and the timing error of a swarm of forty leechers, so there was often no gap to bear.

**Outages.** A download is no miss if the witnesses were away when they should have asked. A simulation ends with such an outage, which showed that a ring collects its last two hours that way: `ring-known` kept 5.3% without the quiet hours, on seed 7810001. A habit of misses is now not excused, and the ring keeps 0.5 to 1.0% among 1,000 members.

## Storms

The prototype left storms out. These are single runs of seed 7700001.

| honest bytes credited | `storm-free`, 2,000 | `surge-free`, 1,500 | `surge-free-harsh`, 6,000 | fake paid in `surge-spoofed` |
| --- | --- | --- | --- | --- |
| Level 5 | 100.00 | 100.00 | 99.95 | 99.9 |
| The rule as elsewhere | 96.50 | 98.24 | | 0.25 |
| Any good piece proves the whole download | 100.00 | 99.98 | 93.71 | 0.20 |
| And those who leave within a third of an interval have the benefit of the doubt | | | 98.57 | |
| The same within one interval | | | 99.18 | 0.03 |

Tours ask again only for a surplus, and the fastest members are gone after one early piece, so partial proofs had to do. They earn the record no more than they prove. A cheat that really fetches one piece of a storm's torrent therefore passes. That was not simulated.

I took storms for done after the third row, since 2,000 members were enough for the witnesses. At 6,000 they are not: about 700 members left before any met them. A member that leaves as it finishes is the twin of a cheat that does, so the record decides. That cheat is paid for its first storm, up to 10 GiB, and its later downloads pay only others until they are a habit.

The invented downloads open a gap, and a storm with a gap holds every surplus that lacks a whole proof. So on one seed of `surge-spoofed` with 400 members three fast leavers lost 24 GiB, and honest credit was 99.21%. A gap that is all the held upload of unproved downloaders now holds no other surplus, which gives 99.98%.

`storm-free` with 6,000 newcomers credits 83.05% at both levels, since 1,018 members were asked for their first piece and left without sending one. With a budget of 60 GiB from the start it was 609 members and 89.8%. So a budget that anticipates a storm's downloads would recover about two fifths. That was not built.

## What honest members pay

All 96 community scenarios ran at level 5 and at level 6 on seed 7810001, so with that level's other changes. Nobody honest was convicted, and witnesses took at most 0.75% of the bytes. Honest credit fell by over 0.2 points in four:

| scenario | change | on three more seeds |
| --- | --- | --- |
| `ring-known-paired`, `ring-known-split` | −0.33, −0.56 | not run. The ring's real downloaders take part of the others' backing. |
| `ring-turncoat` | −0.22 | −0.04 |
| `stalled` | −0.60 | −0.22. Its victims' data to witnesses is dropped, so their free downloads look like a cheat's. |

The rule costs most where allowances are already spent. In `freeleech-site+hard` on three seeds, level 5 credits 92.69%, level 6 without this rule 94.11%, and with it 92.86%.
An eighth of three days' proved bytes forgives little, so a longer record should recover some of that. This was not measured.

A floor on what is forgiven would help new members, but would pay every account's first small inventions, so there is none.

## A habit blames nobody

At first a habit's unproved downloads excused no gap, as in the prototype, and all figures above were measured so. But a member that really stops each free download as it finishes then made its only seeder suspect. Such downloads now excuse a gap like any other.
The cheats no longer turn suspect, and rings keep more. These are 1,000 members on seed 7820001.

| | `spoofers-known` | `ring-known` | `ring-known-paired` | `ring-known-split` | `freeleech-site` |
| --- | --- | --- | --- | --- | --- |
| A habit excuses nothing | 99.96/0.5 | 99.95/1.0 | 99.73/26 | 99.79/40 | 99.89 |
| It excuses a gap | 99.92/1.0 | 99.97/1.6 | 99.97/38 | 99.48/67 | 99.94 |

Keeping the gap unexcused for payment alone, and out of the uploaders' standing, might give both. That was not tried.

## The list for staff

`unproved_downloads` opens at three misses that are a habit, for a member that has sent some good piece. With every release free it named 14 of 60 `besieged` victims, which is why it changes no standing.
It first ended as soon as there were fewer than three misses. The monthly halving then ended most of them unseen, so it now lasts until the member's misses are forgiven.
It names the uploaders that were left unpaid beside at least two of the misses. How often those are accomplices was not measured.
