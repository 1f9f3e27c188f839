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

A tester then found more, which are [L28](bugs/L28-inventor-chooses-to-be-unasked.md). The shard inferred "could have been asked" from presence, and the planner decided by another test. There were two ways to join them:

| the planner logs | for | against |
| --- | --- | --- |
| whom it passed over | It needs no inference. | It says nothing during its own outage, and names a whole storm in each round. |
| whom it could not ask (chosen) | It names few, and its silence in an outage gives a cheat nothing that all do not get. | The inference from presence stays. |

An audit that began after the bytes were reported is no obstacle, since the planner chose it. The first draft counted those too. J10's script then failed once, with 8 cases, while 15 scripts shared four cores. That was a guess at the cause, and the same load was not tried again. With less load the script passed three times of three.

## Against level 6

`go test ./internal/offline/evaluate -run xxx -bench AgainstLevel6 -benchtime 1x -seed 9300001 -paired-seeds 10 -paired NAME` plays 400 members for two days, and storms of 3,000. The limits were set beforehand: honest credit falls by at most 0.2 points, cheats gain at most 1, and the two known cheats get at most 10% in each seed. Nobody honest was suspect or convicted. The runs predate L28's fix and the next section.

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

## What a ring gains while nobody asks

**Problem.** The last two rows above. An unasked invention is the twin of an unasked download, so only the swarm around it can tell them apart.

An invention pays through the upload that is claimed beside it. These are the ten seeds from 9300001, on which everything was tuned, with the worst seed's fake bytes in brackets:

| rule | `spent-budget` | with the ring | `witness-firewall` | with the ring |
| --- | --- | --- | --- | --- |
| As before | 95.0 | 94.7/12.0 (50) | 99.5 | 98.5/8.7 (85) |
| L28's fix alone | 95.4 | 94.6/13.2 (54) | | 98.3/8.8 (84) |
| An unasked member's own upload always waits | 85.3 | 91.1/3.4 (7) | 97.4 | 97.9/3.7 (9) |
| And uploaders are drawn first, 17 to 1 | 91.4 | | | |
| That draw, and own upload never waits | 96.7 | 95.6/8.1 (17) | | 98.4/8.6 (84) |
| That draw, and it waits while it passes a third of the swarm's proved downloads | 92.9 | 95.5/2.7 (8) | 99.3 | 98.2/3.5 (8) |
| The same, where a proof also speaks for its member's upload | 94.9 | 95.7/3.0 (8) | | 98.2/3.5 (8) |
| The same with a draw of 5 to 1, and refusals that count twice | 93.3 | 95.2/3.0 (8) | | |
| A draw of 2 to 1, up to all of the proved bytes, and refusals that count 12 times | 93.6 | 94.5/3.9 (8) | | |

So the draw buys back what the waiting costs honest members, and only the waiting helps behind a firewall. Heavy weights on refusals fail because honest members with blocklists refuse too.

The sharp draw lets a puppet that uploads nothing be asked less. So a download's weight falls only with the number of copies in its swarm, where it decides little of the others' pay. In a swarm of its own it weighs as before.

**The seeds that it was not tuned on** showed two faults of that rule. These are the ten from 9500001:

| rule | `spent-budget` | with the ring |
| --- | --- | --- |
| Level 6 | | 88.9/4.7 (11) |
| As before | 90.4 | 95.7/16.4 (38) |
| The rule above, for members that have sent some piece | 89.6 | 96.6/8.3 (29) |
| And own upload waits 12 intervals, and large debts are drawn first | 88.8 | 96.7/8.2 (35) |
| The wait, and the rule for newcomers too | 89.2 | 96.9/4.9 (9.5) |
| And a proved crowd lifts the bound on bytes (chosen) | 92.7 | 96.4/4.9 (9.5) |

- The worst seed's ring were newcomers, whom the spent budget had never asked. I had guessed that they were paid before their misses came. The wait was for that, shows no gain in these communities, and stays for the history that its test has.
- Honest members lost most on torrents of 16 GiB, one of which passes the bound of 10. In a crowd that bound protects little: a ring that can make eight proofs has the data, and one that joins an honest crowd keeps three quarters of its accomplices' inventions even when they are asked.
- Two long tests failed in between, at 84.7% honest credit and 24.6% for one ring. The fourth row made both pass by moving the draws, while it gained nothing here, so its draw was dropped.

The result, on ten seeds from 9600001 that nothing was chosen by:

| scenario | before | after |
| --- | --- | --- |
| `spent-budget` | 95.1 | 95.6 |
| `spent-budget+ring-known` | 99.5/17.6 (38) | 99.3/3.8 (12) |
| `witness-firewall` | 99.5 | 99.4 |
| `witness-firewall+ring-known` | 99.9/12.1 (35) | 99.7/3.5 (8) |
| `spent-budget+ring-known-split`, eight seeds | 99.2/77 (94) | 99.6/**84** (100) |

The last row is the price of drawing uploaders first and of lifting the bound in a crowd. The two were not measured apart.

**Not tried.** Asking for one block in place of a piece would cost nearly nothing, and catch every simulated ring, but a cheat could answer with junk. Waiting for the member's next proof tells little, since a ring's members download for real elsewhere.

## Tests that the new draws moved

The planner's draws changed, so every audited community with a free download is another one.

- `TestGhostsSeedersArePaid` gave 99.77 on its one seed, against a limit of 99.8, and in `ring-known` 16 of 39 cheats had a concern, against a limit of half. Both pooled seeds for a while. They are again as in 0.7.0, and pass since L28's fix. That is partly luck: over 22 seeds level 6's rules fail the first on 6. A ring's misses did rise, since a quiet machine no longer excuses them.
- A variant of that fix ended a request at the announce after its piece, which frees the member sooner. It gave `freeleech-site` 99.67 on its seed, against 99.8. Most of the loss was three honest members' second free copies of one torrent, which back nothing by design. Over 16 other seeds the variant changed that scenario by 0.01 points and `spent-budget` by 0.5, which is within the noise, so it was dropped.
- `Level6MissesTwoLimitsOnCheatsThatLevel5Met` stopped showing, at 92.2 and 79.2%, and so had to become an ordinary test. No change aimed at it, so that may be luck, and a later change of the draws may bring it back.
