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
