# An order of the bets that nobody can move

## Problem

The bar judges trials by number, and up to 24 of a member's trials run at once. The manual therefore needed two assumptions that the design does not have: that nobody stops
a request because of a higher-numbered trial's result, and that shards' clocks agree. Both attacks work on the parent of the commit "Confirm the bar in an order that no discard
and no clock can move". The tests are in `conviction/order_test.go`.

| attack | before | after | bound |
| --- | --- | --- | --- |
| Run a batch from the highest number down, and discard the rest once a run is four ahead; α = 0.01 | 147 of 5,000 reach the bar | 6 | 50 |
| Two hosts steer the median from a shard whose clock is two minutes slow; bar for 400,000 | 20 of 20 convicted | 0 | 0 |

A discard does harm because it closes the gap that it leaves. That chooses both s and the end of the run after later draws are known.

## Options

Only the last was built. The others were weighed on paper, with the simulator's counts of discards: 3% of `ring`'s due bets, and 16% on a flaky network, nearly all of members that cannot be dialled.

| option | |
| --- | --- |
| Judge by the time of the result | That time can depend on the draw, so wins could come early and losses late. It also compares clocks. |
| Number a trial only when its witness is unchoked | Exact, but it puts a write to the member's shard between the unchoke and the request, and the design numbers on assignment. |
| Count every discard as a loss | Exact. A member that cannot be dialled would then win under half its bets on a flaky network, and never be convicted. |
| Count only the discards that follow a later result | That is nearly all of them, since a witness gives up only after an interval. |
| A union bound over the run's end | About three more wins for everyone, and s is still chosen after the fact. |
| **A discarded trial leaves its slot to the next in its swarm** | Chosen. A discard costs a bet only until the slot is filled. |

The design's bar is kept as it is, and must be reached in the order of the slots too. So nobody is convicted whom the design would not convict.

## The proof

A trial is *due* if the last finished trial in its swarm was usable. A due trial opens the next slot, which its host *owns*, unless its swarm has a vacant one. The first trial of a slot that is not
discarded fills it. A vacant slot counts as lost.

**1. A slot is fixed before it, or any later one, is drawn.** The planner reads that a swarm has no open trial of the member, then has the trial numbered, and only then draws. Whether the trial is due,
whether it opens a slot, and its host thus depend only on trials that closed before it had a number. That holds for all lower numbers too, so it holds for the slot's number. The multiple m
comes from the same swarm's earlier trials, and from results that the member's shard had logged before it logged the number. No step compares two clocks.

**2. One draw decides a slot.** An honest host's discarded trial sent no request, so nothing has depended on its draw. By the null hypothesis, the draw that is sent wins with a chance of at most 1/5, given all that
was seen before, whatever the order in time.

**3. Coupling.** Give slot i an independent coin B(i) with P(heads) = 1/5. Pad each trial's winning sizes to a chance of exactly 1/5, toss the coin first, and generate the trial that fills
the slot conditionally on it. The process keeps its law, because each trial's conditional chance is a martingale that moves only when something of that trial is seen. Now an honest host wins slot i only if B(i) is heads, and by
step 1 the owner of slot i depends on no B(j) with j ≥ i.

**4. Ville.** Let G(i) be generated by B(1) … B(i) and all other randomness. This filtration runs by slot and not by time. Let L be the two lying hosts. For a fixed s, let M(j) be the product over slots s … j whose owners are not in L, of 4 for heads and
1/4 for tails. Whether slot i is included is G(i−1)-measurable, so M is a martingale with mean one, and it ever reaches s(s+1)/α with probability at most α/(s(s+1)). These sum to α.

**5. The statistic is below M.** Count a slot toward its owner's total, and add 2 to a host's total for each win in another's slot. Removing both liars' totals then removes their own slots, and turns their wins in honest
slots into losses. What remains is at most log₄ M, slot by slot. The two largest positive totals are at least the liars', so 4^(N−a−b) ≤ M(j), at any time and for any j.

**6. When the record cannot tell.** A number that is given up, a pardon, a bound on memory, or an assignment that finds a trial which the planner had not seen, can change what later trials in that swarm were due. The
record then gives a lost slot to every number handed out so far, and gives up its vacancies. Extra lost slots only raise s and lower N, no slot's number is used twice, and the next trial is numbered
after the change. A trial in a swarm whose shard remembers no earlier one takes no slot, since there the shard could not have noticed an unseen trial.

The assumptions left are the design's: the null hypothesis, at most two lying hosts, and a secret t.

## Wrong guesses

- I first let any host fill a slot as its own. An enemy could then discard honest hosts' trials until a liar got the slot, which skips it for free and is the old attack again. Hence the owner, and the 2.
- I expected the median from fewer trials to slow Ratio Ghost's conviction, since a result reaches the member's shard an hour or two after its announce. On seeds 1 to 4, 90.4% were convicted in time against 91.2% before, and in `ring` 85.5% against 81.0%. Both are within the noise.

## Silence shielded cheats in three ways

`triplers+ring-everywhere+flaky+silent-host` loses or delays a fifth of all reports past their deadline, and one host of twelve sends none. It convicted 12 of 24 in two days on seed 1, where its test wants 70%.

- Three trials in a row that told nothing rested a swarm for a day, and a missing report counted as one. It no longer does, and a swarm that has shown an excess gets twelve.
- A host was passed over if it left a fifth of its tasks unreported, unless fewer than three were left. Here that was every host, so the silent one kept its turn. It is now compared with the third best.
- A lost bet cancels a win, so the bar takes twice the bets, and a member with one or two swarms had too few. Swarms whose trials show an excess now get the storm's short interval.

After a discard the same host tries once more, since a slot that another host fills costs up to 2.

| seeds 101 to 124, 576 cheats | convicted |
| --- | --- |
| The first two, and the retry | 387 |
| The first two, and the short interval | 424 |
| All four (chosen) | 445 |
| The same, naming the port only in the first third of an interval | 452, within the noise, and not kept |

The short interval has a price, which I found last. In `ring` on seeds 16000 to 16015, one build with and without it convicted 98.2% against 86.1% in time, but paid 98.90% against 99.18% of honest uploaders
95% within two days, where the target is 99%. The cause is not traced. My guess is that a convicted cheat is no longer isolated, and the simulator bans nobody. Giving the short interval only in swarms that have lost a trial is the thing to try.

The old code convicted 97 of 144 on the first six of those seeds. Seed 1 is a hard one, and was looked at while tuning. About ten of its 24 cannot be dialled, so they must reach the bar twice. In one run, one never claimed a byte and four claimed none
in the first day. With eight streams of the planner's draws it convicted 13 to 19, and five passed, so its test has no margin. Leaving out the slots made a difference of 2 in 192.

## The short interval does not cost honest uploaders

One comparison had the share of honest uploaders paid 95% in `ring` fall from 99.18% to 98.90% with the short interval. On six new seeds from 17,000 it went the other way: 99.07% with it and 98.91% without.
About 55 of 5,700 members are unpaid in each, so the standard error is 0.13 points, and both differences are noise. The figure lies at its target of 99%.
The unpaid members' bytes are held because they shared fresh swarms with the ring, with or without the short interval.
