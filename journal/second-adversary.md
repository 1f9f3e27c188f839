# A second adversary, with version 2's source in view

**Problem.** Version 2's scenarios were written together with its rules. This check read the rules
afterwards, without having written them, and looked for ways to convict or suspect an honest member, to mint credit,
to shield a cheat by silence, and to miscount. It used hand-made traces, the simulator (1,000 members, three days,
seeds from 7100, one to four of them) and one cluster on loopback. The tests are in
`internal/core/score/v2/adversary_test.go`, and each fails on the parent of e54c77e.

## What broke

| fault | before | after |
| --- | --- | --- |
| A host opens a session that nobody assigned, and says that an honest seeder sent it half of a claim which a download backs | seeder paid 50% | 100% |
| The same for the whole claim, while an accomplice claims the download; 10 swarms | accomplice paid 100% | under 1% |
| A host leaves a hole two days back in one assigned session, and fills it with final reports a millisecond long | 5 GiB for a take of 256 MiB, and one more take in every window | one take |
| A faker beside one honest seeder, with a puppet that goes silent or reports no download; 40 swarms of 1 GiB | 8 to 23 GiB | 0 to 2 GiB |
| A newcomer whose only uploads are twelve audits that finish no piece | suspect | good |
| `friends` with audits: they refuse strangers, so fail possession audits on freeleech | 3 of 40 suspect on these seeds | 0 of 80 |

**Unassigned sessions** were never paid, but their bytes left the books, and that freed the backing for someone else.
They now account only for what no download reaches. Taking them out as far as the swarm is short would have kept the theft, because the accomplice
makes it short. The cost is that a truthful unassigned witness leaves a gap, which counts as explained.

**The renewed take.** The scorer forgets a session by the times in its reports, which the host chooses. The shard now
counts each take itself. A rule that rests on a party's own clock needs a second bound that does not.

**Feigned excuses.** An excused gap sent no evidence, so a puppet could excuse a faker in every swarm. A gap above a third of the
downloads now counts at a quarter of its weight, as if the leechers' excuses were absent, against members that no witness has verified.

| option, without audits | `fakers-excused` paid | honest paid in `hidden-downloads` | in `hard+outage` |
| --- | --- | --- | --- |
| none | 87% | 96.9% | 95.3% |
| no excuse in payment or evidence (one seed) | 43% | 93.2% | not run |
| no excuse in evidence, at any size of gap (one seed) | 51% | 95.3% | not run |
| the same in large gaps only | 83% | 96.6% | 94.8% |
| the same at a quarter of the weight (chosen) | 86% | 96.7% | 95.0% |

The choice mends the case in which the faker takes half of a seeder's pay, and leaves the community's figure almost where it was.
That figure has another cause. One copy is a few percent of a busy release, and the slack, the reserve and the timing error pay for most of it: the same faker
with no puppet at all got 45%, and one with a record of charged trades up to 100%. Honest members were still paid 99.9%.
Paying members last until a witness has verified them moved it only from 75% to 70% with audits, so it was dropped. The losing
options were a few lines each, and were not committed.

**Friends.** The first idea was to count refuted downloads as an innocent cause. Then `ring-dataless` went from 100 suspects of 100 to none, and from 4% to 18%
paid. Doing so only for trusted uploaders left 2 of 40 friends suspect, whose first swarms came before their record. The judge now
passes over the gaps of a member with a record, if three quarters of its unbacked bytes await possession. `ring-dataless` keeps 47 suspects of 50.
Friends who refuse strangers and have nothing but freeleech give exactly that ring's observations, and still turn suspect.

## What is left

- An assigned watch that stays silent excuses its take. In a trace without assignments that is a whole copy, and a faker beside newcomers
  then got 56% in 40 swarms. It is less than the host could mint by lying.
- Unverified bytes of an assigned session come out of a claim before the downloads do. A member that was never verified can so have up to one take held.
- A missing report's excuse is counted by the scorer alone, apart from the shard's count of the take.
- `framed` seeders end suspect in 17 of 20 cases with audits, and 13 without. Their enemies' bytes are unbacked either way.

## What held

No way to convict an honest member was found. That rests on reading, since no idea got far enough to need a scenario:

- A counter under two keys or peer ids cannot give a steady multiple. The first rise ends the trial, so the copy falls into the next one, whose draw is new.
- An enemy who learns one trial's result before an earlier one ends can only choose to lose the earlier one.
- A replaced passkey can end a trial but cannot open one, because its peers are unlisted.
- Revoking a host never raises N − a − b, and a pardon keeps the bets' numbers.

All eleven traces of the known faults give their right totals. Duplicate blocks are paid only from the allowance, so `leecher-threw-away-17-percent` gets
1,122 MB of 1,170. Of 25 further traces, none minted beyond the slack, the allowance and the takes. They included 2,000 torrents of 1 kB, 13 puppets, 50 charged copies,
a corrupt counter of a whole copy, and claims of 2^63 − 1. On the cluster, a silent witness, a hole between reports and a rejoin whose first report was lost each gave
`insufficient_evidence` with full credit, and a vouched claim got nothing. Storms, the level switch and drawn enclosures were not attacked.

## Departures from the design's closed audit, bar and passkey rule

None makes a conviction easier, but for the two seconds.

- A trial is missing after two of the longest jittered intervals and a grace, and never before 30 s.
- The connection to a one-time port may seem to come 2 s before the reply, for the witness's clock. Its limit is a minute, or a third of a short interval.
- The port accepts the peer's addresses in both families. A member that answers and hangs up is dialled up to three times, and asked once.
- A shared endpoint discards a trial at its opening, before any witness knows of it, and loses the bet if it appears later.
- A trial that never opens is discarded without a report. A number with no result is a lost bet if any swarm is due one.
- With fewer than five usable trials the multiple is the median of those. Bounds on memory (256 bets, 128 multiples, 256 swarms) lose bets.
- An endpoint must be the only one for 91 days, over all of the member's passkeys, and in every kept win, also those before s.
- Bets under a new passkey keep their lifelong numbers, so their bar is higher.
- Trials need a private torrent with pieces of a block or more, and a swarm with no watch. Suspects get at most 24 at a time, and three that tell nothing settle a swarm.

## A second pass, with scenarios

The reading above missed a way to convict. This pass wrote each idea as a test or a scenario.

| fault | before | after |
| --- | --- | --- |
| Two hosts keep eight reports back until another host's trial has ended, and then report the one that moves the median onto it | 82% of bets won, 20 of 20 honest members convicted, among 200 and among 400,000 | 9%, none |
| The same with four reports, which is two hosts' share of 24 trials among twelve | 48% won, none convicted in 50 rounds | 11%, none |
| Two info hashes with the same first eight bytes | a trial in one swarm made a bet of the next in the other | kept apart |
| An owner whose announces are all refused, for its client or its right to download | its endpoint was not counted, so a thief's was the only one | counted |
| 10 GiB on a neutral torrent and 100 GiB of lies at double credit, withheld at the bar until a new passkey or a revocation | 18 GiB awarded | none |
| The same with the multipliers exchanged | 1.8 GiB for 20 | 20 GiB |

**The steered median.** The multiple came from trials whose *announce* preceded the bet's opening. A host's report could follow an interval later, when the site's
count of the victim's upload had shown the bet's result, and "no request was sent" costs a liar nothing. The wins went to honest hosts, so leaving out two hosts did not help.
A trial now counts toward the median only if its report also preceded the opening. The lesson is that a bet must be fixed by all that an enemy controls, and not only by what the victim does.
Making a bet with no reported multiple no bet at all would be sound too. It stays a loss, as the design has it.
The first attack used random multiples and won only 28%. Two high and two low ones, reported at once, make the next one the median. The figures are from
`conviction/steering_test.go`, which needs a victim with hundreds of swarms. The simulator's `steered` has the cruder attack and twelve swarms, and convicted none of 20 even before the fix.

| scenario | what it tries | convicted, 12 hosts, bar for 400,000 | 4 hosts, 200 members |
| --- | --- | --- | --- |
| `steered` | the above | 0 of 100 | 0 of 40 |
| `selective` | two hosts win their own bets, and delay, lose or discard reports | 0 of 100 | 0 of 40 |
| `forged` | they report on other hosts' trials, and repeat reports | 0 of 100 | 0 of 40 |
| `padded`, `lagging`, `rounded` | counters with a constant excess, half of each rise late, or whole blocks | 0 of 300 | 0 of 120 |
| `twinned` | two machines in the same swarms | 0 of 100 | 0 of 40 |
| `stolen-absent` | a tripling thief, and an owner online one hour a day | 0 of 100 | 0 of 40 |

All eight shared one community for three days, on four seeds from 9200 and from 9300. Only the stolen passkeys reached the bar, and all of them did. Of the other victims
20 to 83% ended suspect, since each also has an enemy's 12 unannounced downloads. By reading, the length of a request leaves a shard only in its own host's task and in finished results.

**Storms** (3,000 members, audits, seed 9400, one run each). Later sources are now bounded by their probed rate, which takes the second row to 30% and 99.6%. The lying host and the crowd are not mended.

| attack | fake bytes paid | honest bytes paid | honest suspects |
| --- | --- | --- | --- |
| `storm-informed`, for comparison | 7% | 99.0% | 0 |
| 20 slow accounts with the data seed from the first second, and claim eight copies in half an hour | 80% | 96.8% | 0 |
| the same without the data | 0% | 99.9% | 0 |
| one host reads honest members as slow, and asks them for 11 times the draw | 15% | 87.2% | 96 |
| 30% of the crowd triples its count | 40% | 80.9% | 0 |
| 140 idle seeders join first | 7% | 98.9% | 0 |

**Pardons.** A second pardon within the life of a swarm's periods paid twice: of 30 GiB that pardons had paid, late downloads released 13 again, because a merged period kept only a flag. Every pardon is now noted, and none is released.

**The switch.** Ten puppets whose `left` fell with no download under version 1 backed 10 GiB of a claim that came up to eight windows after the switch, where version 2 alone backs nothing.
That is exactly what version 1 would have paid, and it happens once. No mix of versions backed more than version 1 did.

**Promise 2.** The fault simulator's check now covers every claim's whole span, and a witness that was given up, until the earliest time at which its session can have been closed.
It passed 300 seeds, with 2,664 windows that lacked a report and 310 claims that lacked an earlier one. Two planted bugs, one for each case, are caught.

**Left, from reading.** Trials are judged by number and not by time, so an enemy can see a later number's result before it lets an earlier one run. Each product over fixed numbers keeps a mean of one,
but Ville's inequality does not strictly cover the best end within one batch of 24. Announces for an unregistered torrent, and scrapes, are not counted as endpoints.
Late backing for bytes that expired or that version 1 forfeited can pay other held bytes, at those bytes' multiplier.

## A third pass, over the second's changes and open points

**The median holds**, by reading. The shard stamps a report's arrival itself, so a host cannot choose a time earlier than the truth. A swarm runs one trial of a member at a time, so whether the
next is a bet is settled before its draw. A late report that pushes multiples out of memory can only lose a bet. Two things were not in the manual: only trials with lower numbers enter the median,
and a report's time is compared with an opening on another shard, so clocks must differ by less than a trial lasts.

**Order within a batch is a real gap, and is not mended.** If every trial runs, order gives nothing: each wins with a chance of at most 1/5 given the past in time, and reaching the bar only gets easier with
more wins. Discards break that. An enemy lets the highest number run first and works downward. Its losses then lie after the end of the winning stretch, and cost nothing. Once it is far enough ahead it has the rest discarded,
perhaps by filling the victim's upload slots. The table is an exact calculation on that model, not a run of the code. It gives the chance of a net k wins from the first bet within one batch, as a multiple of Ville's 4^−k,
with every bet won at 1/5.

| k | 8 trials | 12 | 24 |
| --- | --- | --- | --- |
| 4 | 2.1 | 3.9 | 9.3 |
| 8, the bar for 200 members | 0.2 | 1.2 | 6.3 |
| 14, the bar for 400,000 | 0 | 0.2 | 2.2 |

That is 1.9 α among 200 members and 0.3 α among 400,000, from one batch alone. The model favours the enemy. It needs a client with the worst on/off reaction, 24 swarms, two lying hosts whose own wins take up a and b,
and each result before the next request. Real trials last an interval and overlap, and a constant excess wins only one bet in ten. Two mends were thought through, and neither was built:

- Counting a win as lost if a lower number was discarded after it ended removes the choice, but one lying host could then shield every cheat.
- Raising the bar by a factor of 16 costs every conviction two or three more wins. It covers the table, but it is no proof.

The manual now states the assumption. It was mended later, as was the comparison of clocks: see [order-of-bets.md](order-of-bets.md).

**Endpoints.** Announces for deleted and unapproved torrents already reach a shard, and count. Only scrapes and hashes that were never registered do not. So a thief at one endpoint can convict an owner who did nothing else
for 91 days, as it can an absent one. It was [mended later](sightings.md).

**Late backing minted and lost credit**, and needed no backing for the forfeited bytes themselves. Bytes are forfeited at the average multiplier of all that are held, and the last held bytes were paid whatever worth was left.

| 10 GiB each | awarded before | after |
| --- | --- | --- |
| Neutral bytes expire, and are backed while lies at double credit are held | 20 GiB | none |
| Lies at double credit expire, and held neutral bytes are backed | 10 GiB | none |
| Neutral bytes expire, and held bytes at double credit are backed | 10 GiB | 20 GiB |

Version 2 now pays the backing's own worth, and moves the difference between the held and the forfeited bytes, so a pardon still pays the right total. The allowance and a revocation still pay at the average.
That backing for forfeited bytes used up other held bytes was [mended later](late-backing.md), and so was the switch.

**The check of promise 2** is 36a7eba's at level 1. At level 2 both rules were run on every window of 200 seeds: of 16,674, both found a report owed in 1,174, only the new one in 506, and only the old one in none.
By reading, the new rule alone ignores time before the join's stamp. That differs only if the stamp is over a second ahead, and the window ends within that lead.
