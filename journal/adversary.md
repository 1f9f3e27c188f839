# Trying to beat the verdicts

## The problem

The scorer was tuned on one simulator, and that simulator's cheats were written before the scorer existed. Good figures
there show neither that it works on other people's traces, nor that it survives someone who has read it. So it was tested
twice more, by a model that had written none of it: on traces of another make, and with strategies aimed at its source.
All labels here come from the generators.

## Traces of another make

A throw-away generator followed the trace format alone. It was a fluid model with no pieces, slots or choking, log-normal
uplinks, no outage or assignment lines, and witnesses with and without `pieces` and timings. It made about 70 traces, from
100 to 60,000 members, 10 minutes to 10 days and windows of 1 minute to 2 hours. About 45 more had two to fifty peers and
answers that can be worked out on paper. It is not kept: a second simulator in the tree would be tuned on as well, and
would then prove nothing. One seed each, so small differences are noise.

Every total was exact, ordinary swarms were credited 99.7% or more, and clean storms 100%. What it found:

| trace | before | after | cause |
| --- | --- | --- | --- |
| Storm of 20,000 in which 20 claim 1,000 times their upload: honest / fake credited | 70% / 4.1% | 94% / 2.1% | Speed could count against a claim by a factor of 30 at most, so the gap fell on everyone. Plain winsorizing gave 97% / 2.4%. |
| The same with 100 who claim 100 times | 82% / 35% | 94% / 8.3% | The same. Winsorizing gave 95% / 8.6%. |
| Two accounts that swap 12 freeleech torrents | 100% credited | 37% | The cap missed a download that was announced in the next window. |
| One seeder and nine puppets, 40 freeleech torrents | 100% | 11% | More than eight free leechers were taken for a real crowd. |
| Ring that claims four times its upload: flagged, fake credited | 13 of 20, 8.1% | 20 of 20, 1.5% | Not traced. |
| Ring that hides from witnesses | 16 of 20, 5.5% | 20 of 20, 1.5% | Probably the scorer's new use of who attends the swarms that have gaps. |
| Honest newcomers who serve mostly outside peers, and one witness in ten: convicted | 9 of 100 | 0 | Chance meetings paid as if they were audits. A lasting record did not help (11 of 100), since these were convicted before they had one. |
| Honest suspects among 500, with outside peers in a tenth of the swarms | 9 | 1 | Most had a gap in one swarm only. |

Two of the fixes made something else worse at first, and only rerunning every trace showed it: a clean storm fell from 100% to
97.8%, and those suspects rose to 18. The scorer's author had these traces while fixing it, so the column "after" is not a test
on unseen data. Still weak there: a ring that triples its upload in every swarm keeps 10% of its fake bytes, and a storm's
fakers keep 60% or more when their sum fits in the 2% of slack.

The generator's first run credited only 98.95% of an all-honest community, and the scorer was not to blame: the fluid
model let a lone leecher upload to itself, and the scorer rightly refused to pay that.

## Getting honest members convicted

We expected the closed audit to be the safe test, since its odds are fair whatever the member is like. Three of the four
attacks that worked went through it. Its proof needs the member's outside traffic not to follow the draw, and an enemy
can make that traffic. So every way to learn the draw is a way to convict. Victims are 1% of 1,000 members, with audits,
over seven days:

| scenario | how | convicted | fix | then |
| --- | --- | --- | --- | --- |
| `probed` | Offer every witness a handshake for the victim's torrent. An answer gives away the draw. | 19 of 20 | In a closed audit a witness answers only the member's addresses. | 0 of 20 |
| `stalked` | Read the victim's upload on the site after the first of the trial's two announces. It shows the draw and the take. | 9 of 10 | Claims stop counting at the first announce after the witness has left. | 0 of 20 |
| `slandered` | Run one of four witness machines, and report nothing received. A trickle of downloads supplies the "second machine". | 15 of 20, later 20 of 20 | A second machine's support was its gross winnings, without its losses. Now the e-value must reach half the bar without the top machine. | 0 of 20 |
| `besieged` | Fill the victim's connection table and download all day. | 10 of 10 in three days | A record was a share of all claims, which an enemy can dilute. Now it lasts. | 0 of 20, see below |

`bb25098` has the first, third and fourth against the code that they beat.

The last row does not compare like with like. The first siege began with the run, so its victims had no record. We then
moved it to a third of the way in, and that version convicted nobody in ten even before the lasting record. A newcomer
under siege from its first hour still looks exactly like a faker, and is kept as `besieged-new`.

For `probed` we weighed two other fixes. Voiding a trial in which a stranger connects would let any cheat void its own
from a second address. Sending a silent witness in the control arm too would hide whether one went, but the enemy could
still serve it and so learn the take. Refusing strangers costs an honest member nothing, since a client that is refused
sends nothing and claims nothing.

For `stalked`, ending the whole trial early was the obvious fix, and is wrong: a shorter trial is less often disturbed by
a leecher, so which trials count would follow the draw. Only the sum of claims stops early, which can only lower an excess.

The first `probed` convicted nobody in three days. Its enemy downloaded 200 MB every 20 minutes to keep the victim under
audit, and that noise drowned its own signal. An attack that fails may only be a clumsy one.

## Getting credit

[Evaluation](../docs/evaluation.md) has what each cheat still gains. What we learned:

- **Dodging conviction is easy, and pays little.** Saying that one piece is missing, lying only while downloading, or
  parking a second account in the swarm all prevent a closed audit. The books still hold most of the invented bytes.
- **Stops and resets do not help.** Fakers that leave after one claim, or whose counters keep falling to zero, were all
  convicted, the latter three times more slowly.
- **A good record buys little.** A ring that was honest for two days and then lied got 1 to 3% of its fake bytes.
- **What pays is never causing a gap**: staying inside the slack, or having a puppet book the download.
- **A lying witness machine can mint credit**, and its false receipts also use up the audit budget (witnesses took 0.09% of
  the bytes instead of 0.4%). We left this: the format allows witnesses that nobody assigned, and a machine's credential is
  the operator's to guard.

## A record is not a matter of days

We had written that two days before a siege protect a member, from 0 convictions in 30. New seeds gave 1 in 30, and 4 in 30 with one day,
with the same scorer. The protection is two proved chapters or one served witness, and a member who uploads little may have neither by then;
we did not confirm that for each victim. Thirty victims could never have shown a rate of a few percent to be zero.
