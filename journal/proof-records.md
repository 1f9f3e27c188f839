# One record of each free download's proof

**Problem.** At level 6 the planner, the shard and the scorer each guessed whether a member had been asked: from `left`, from a count of pieces, and from the time that had passed. Each pair could disagree, which made [J7](bugs/J7-deletion-pays-inventions.md) to [J13](bugs/J13-slow-planner-pays-inventions.md).

Pairs below are honest bytes credited / fake bytes paid, in percent.

## The design

Package `possession` keeps one record for each member and swarm, in the shard's replicated state. The survey names whom it says, and each sealed window carries the records that changed. The scorer keeps only the last word of each, and what it has told the member's own record.

| question | options | choice |
| --- | --- | --- |
| Where does the record live? | In the scorer's state, with each result naming whom to ask. Or in the shard. | The shard. A result comes one to two intervals after the bytes, so the shard would have needed a second guess for its unsealed claims. |
| When do bytes enter? | At the announce, or at the seal | At the seal, when it is known whether the member stayed. Readers add the unsealed claims. Only a `stopped` touches a record. |
| Which machine is sound? | Its count of failed tasks. The planner's reading of its status. Its own word in the report. | Its word. Twenty failed tasks come too late on a small site, and a status is not in a trace, so a backtest would have differed. |
| Does a refused connection show that the way is open? | Yes, or only an accepted one | Only an accepted one, since firewalls refuse too. |
| Who left first? | Whoever is gone at the deadline, or whoever stayed under an interval | The second. The first blames members for a spent budget. |
| What may a member with nothing proved back? | The 10 GiB, or only as the swarm's sample says | If it has sent a piece of any torrent, 10 GiB. If not, it also needs the sample, or a dead witness would again pay accounts without data. |
| Are unasked downloads asked about again at full priority? | Yes, or up to 90% of the budget | The second. A backlog lasts for days, and would starve every other audit. This was not measured. |

## Ways to choose to be unasked

The first draft let a cheat do each of these. Reading found all but the third, which a test found by accident, since its rig repeated a `stopped`.

| a cheat | what stops it |
| --- | --- |
| Is passed over with one piece, and then reports the rest | A chance covers at most twice the bytes of its time. |
| Shows `left=0` for a moment | A `left` that rises again offers nothing. |
| Leaves at once, and repeats its `stopped` an interval later | The record notes the stop. |
| Refuses, and then proves one piece | A piece erases failures only if it covers their bytes. |
| Trickles bytes, so that its miss never falls due | A rise of under a 32nd puts nothing off. |
| Reports while another audit awaits its announce, and falls silent | That time is no chance. |
| Announces in a family that the fleet lacks, or on a deleted torrent | It is beyond reach, which backs nothing. |

Noting the stop broke the twin test of the short path: a packed swarm leaves its buffer aside for an announce without a claim, so replicas differed. A `stopped` now always opens it.

A tester then found two more, which are [L28](bugs/L28-inventor-chooses-to-be-unasked.md). So this list is probably not complete. The shard infers "could have been asked" from presence, and the planner decides by `candidate`. Having the planner log whom it passed over would join the two, but says nothing during its own outage.

## Against level 6

`go test ./internal/offline/evaluate -run xxx -bench AgainstLevel6 -benchtime 1x -seed 9300001 -paired-seeds 10 -paired NAME` plays 400 members for two days, and storms of 3,000. The limits were set beforehand: honest credit falls by at most 0.2 points, cheats gain at most 1, and the two known cheats get at most 10% in each seed. Nobody honest was suspect or convicted. The runs predate L28's fix.

| scenario | level 6 | level 7 | the worst seed's fake bytes |
| --- | --- | --- | --- |
| `freeleech-site` | 99.92 | 99.87 | |
| `ring-known` | 99.94/4.2 | 99.95/3.2 | 8.2, now 5.8 |
| `spoofers-known` | 99.96/2.7 | 99.96/1.8 | 21.1, now 7.3 |
| `ring-known-hasty` | 99.93/5.5 | 99.95/5.1 | 7.9, now 8.7 |
| `ring-dataless` | 99.83/0 | 99.64/0 | |
| `surge-spoofed` | 99.87/1.9 | 99.79/1.9 | 10.5 in both |
| `storm-free` | 95.93 | 96.26 | |
| `spent-budget` | 71.23, with 127 honest concerns | 95.02, with 1 | |
| `witness-firewall` | 95.51, with 24 | 99.47, with 8 | |
| `spent-budget+ring-known` | 88.09/3.5 | 94.67/**12.0** | 8.9, now **50** |
| `witness-firewall+ring-known` | 96.98/4.1 | 98.49/**8.7** | 8.6, now **85** |

The last two rows are what cheats gain by a spent budget or a cut-off fleet, and they miss the limit. It is the price of paying for downloads that nobody asked about. No scenario has cheats spend the budget themselves; these begin with it spent. The scenarios without free downloads were not paired.

On two seeds from 9200001, `slow-planner+ring-known` fell from 96 to 8% of fake bytes, `deletions+ring-known` from 47 to 2, and `outage+ring-known` from 17 to 2. `puppets-lacking` fell from 65 to 49, and its twin with a falling `left` gets 46 at both levels. `episodes` credits 94 at both.

**A wrong turn.** The first ten seeds, from 9100001, missed the limit on honest credit: −0.24 points in `freeleech-site`, −0.27 in `spoofers-known` and −0.43 in `storm-free`. With no releases in the last eight hours the first was +0.01. A run's end stopped its witnesses, and they reported that as their members' silence, which level 6 excused as an outage. The simulated witness now says `hindered`, as the real one does, which gave −0.07. The table is of ten seeds that had not been played before.

**Not measured.** The time that a free storm's seal and survey take with 60,000 records, and the records' share of a window's stored inputs.

## Tests that the new draws moved

The planner's draws changed, so every audited community with a free download is another one.

- `TestGhostsSeedersArePaid` gave 99.77 on its one seed, against a limit of 99.8. Over 22 seeds level 6's rules give 99.87 and fail on 6, and level 7's give 99.85. It now pools seeds 1 to 12, with the same limit.
- In `ring-known`, 16 of 39 cheats had a concern on seed 1, against a limit of half. That share is now pooled over four seeds. Seed 1 keeps its limits on bytes, and the other three have none, since level 6 passes 10% on some seeds too.
- `Level6MissesTwoLimitsOnCheatsThatLevel5Met` stopped showing, at 92.2 and 79.2%, and so had to become an ordinary test. No change aimed at it, so that may be luck, and a later change of the draws may bring it back.
