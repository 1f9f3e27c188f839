# Convict only on evidence that is secret, the owner's, and can be replayed

## The problem

At feature level 3 an honest member could be convicted in two ways.

- An unprivileged user of the same seedbox read each trial's length with `ss`, and downloaded three times as much. A stock libtorrent was convicted on real processes.
- A thief cheated under a passkey whose owner had never announced. The thief's endpoint was then the passkey's only one, which convicted at once.

Two smaller faults belong with them. The windows behind early bets expired before the bar was reached, and a storm's founder could turn suspect for the tail of a block that it sent to another.

## Exposed trials

A trial now says whether it was `Concealed`. The flag is positive, so an old witness, a trial under way at the switch and a field that nobody set all count as exposed.
Exposed trials join the book of those that the member's address called, which only refers. The referral keeps its name `not_dialled`, since sites may act on it.

**Bets from before the switch** did not record their transport, and witnesses then dialled by TCP first. We considered three things.

| option | why not, or why |
| --- | --- |
| Keep them | Seventeen bets that a neighbour won, and one by chance afterwards, would convict. |
| Keep only the convictions that were made | The framed member on the seedbox stays convicted. |
| Move them to the referring book, and reopen convictions | Chosen. The two earlier switches did the same. A ban stays until staff decide, and backed bytes are paid. |

The old book replaces the referring one only if it says more. Merging two series of bets would not be an e-process, and taking the larger costs a factor of two in a bound that convicts nobody.
The bets of a retest under way are dropped, because carrying them would refer again an owner whose case staff had dismissed.

## The site's word

Triage had proposed a retest before every conviction. That needs staff for every cheat, so the design asks the site instead.

- **Where it is kept.** The member's shard already had a keyed hash of the passkey's one endpoint, so the word is hashed with the same key and lies beside it. In the directory every node would have held it.
- **Order.** Each word has the ticket of its request, and the highest ticket stands, so a stalled confirmation cannot undo a later withdrawal. We first meant to use the fence of opening balances, with a step for each address.
  A bridge that confirms a million addresses at each start would have filled its 32 MB.
- **The bound.** A member keeps 256 words. Refusing more would leave a member on a changing line with only stale ones. Forgetting one costs a retest and convicts nobody, and the address in use is never forgotten.
- **Before or after the evidence.** At level 3 each bet recorded whether its endpoint was the only one. That cannot take a later word. But "only one endpoint" is never regained once lost, so the state now covers all earlier bets.
  The bar therefore always stops at `AtBar`, and `Attribute` turns that into proof and back. Each turn is a step of the history, so replay needs no address. Replaying the bets in its place would have dropped those after the bar, and reused their numbers.
- **A withdrawal after a conviction** lifts nothing. A site that withdrew a seedbox when its member removed it would let the cheat lift its own conviction. A pardon undoes a wrong one.
- **Ninety days.** The design would let a second endpoint age out. We kept level 3's stricter rule, since a thief behind the owner's router has the confirmed address and only another port.

`TestAConvictionAtOnceNeedsTheOwnersOnlyEndpoint` checks random histories against an oracle that keeps the addresses in the clear.

## On real processes

We ran the attack again for nine minutes, with three nodes, six witness machines and a stock libtorrent. In the last two runs the site had confirmed the member's address.

| the member's client | lengths read with `ss` | bets that convict | bets that refer | outcome |
| --- | --- | --- | --- | --- |
| as it comes | not counted | 0 won, 3 lost | not counted | good |
| as it comes, address confirmed | 0 | 0 won, 3 lost | none | good |
| with uTP turned off, address confirmed | 81 | none | 63 won, 8 lost | referred as `not_dialled` |

The demo took 1m54s, and the release's 2m13s beside it. Both convicted five of the ring after about 37 s, and referred the sixth. On loaded cores one run took 2m54s, waiting for that referral.
Confirming three addresses for each of 400,000 members took 19 s on three local nodes, and about 120 MB of resident memory on each.

## What it cost in credit

In the simulator 15% of clients have no uTP, so those cheats are now referred and still paid what seems backed. We had expected no change in pay, since their claims are held either way. That was wrong.
`TestScenarios` failed with 5.04% of fake bytes paid, against 0.24%. The cause is [an open bug](bugs/cheats-that-cannot-be-dialled-are-paid.md): the bar of payment fell early where convicted members seemed to explain a gap, and the unconvicted rest of the ring was paid.
These are `racers+ring-everywhere` with 400 members, on seeds 1 to 8.

| rules | honest bytes paid | fake bytes paid | worst seed | convicted, and referred, of 320 |
| --- | --- | --- | --- | --- |
| Level 3 | 99.73% | 0.28% | 1.9% | 221, 89 |
| Only concealed trials convict | 99.65% | 0.52% | 5.0% | 192, 124 |
| And convictions do not lower the bar (chosen) | 99.67% | 0.17% | 1.0% | 191, 124 |

## Pins

Level 3 kept a referred member's whole history, which an enemy could cause for any heavy seeder. Now, short of a conviction, only trials' windows are kept, whose number the cluster chooses.
Keeping starts at the first won bet of either book, and reaches back to the first usable trial, on which that bet's multiple rests. Trials that change nothing ask for nothing, so one chance win does not keep a member's routine trials for life.
A list of the last few windows in each member's row would have spared a scan of its history, but up to 1,024 results can wait for their turn.

## Founders

Marking a founder's trial as disturbed had [delayed a whole storm's pay](bugs/founders-disturb-each-others-trials.md). The trial now has a flag of its own, which payment ignores.
From the first such trial with an excess, the member's record has a second belief without those trials, and standing rests on that. Capping their weight in the one belief was simpler, but one more excess would then have made a suspect.
