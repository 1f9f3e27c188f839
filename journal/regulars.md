# Regulars and the gaps of strangers

Cheats come in groups, so the posterior fits a swarm effect, and a part of it follows everyone who was present. It piled up on members who join every release. In a trace of 24 releases, each with eight honest seedboxes, 40 honest strangers and six strangers who inflate 3 to 15 times, three seedboxes turned suspect and 62% of their upload was credited.
Sending no effect to anyone had been tried: colluding cheats then kept 6.7% of their fake bytes instead of 3.9%.

The scenario `regulars` has the case: racers beside six inflaters in two releases of three. All figures are from 400 members and three days, on five paired seeds from 8800001, or four for the rings with audits. These seeds were used in tuning.
Runs without audits have no noise. With audits any change draws the witnesses' visits anew, and one seed's honest credit moves by up to a point.

## Letting a record stand against the effect

A member with a record keeps the effect off its belief. [The patch](patches/record-against-the-swarm-effect.patch) has each variant. The rings' columns are fake bytes paid, in percent.

| with audits: the record is | racers credited | racers suspect, of 30 | fake paid | `ring-informed` | `ring-serving-witnesses` |
|---|---|---|---|---|---|
| nothing, as at level 5 | 87.9 | 6 | 27.0 | 1.45 | 1.63 |
| closed audits that passed at two hosts | 96.5 | 1 | 17.6 | 2.24 | 1.99 |
| two clean crowds, and one for every three with a gap | 93.7 | 2 | 21.3 | not run | not run |
| both | 95.3 | 1 | 19.1 | 1.45 | 1.82 |

| without audits: the record is | racers credited | racers suspect | fake paid | `ring-rotating` | `ring-turncoat` |
|---|---|---|---|---|---|
| nothing | 88.2 | 4 | 24.6 | 10.4 | 3.70 |
| two clean crowds | 100.0 | 0 | 9.5 | 11.3 | 4.75 |
| five | 99.3 | 0 | 11.5 | 10.8 | 4.25 |
| four, and a belief of 0.9 | 94.1 | 2 | 15.9 | 10.5 | 3.77 |
| two, and a belief of 0.99 | 90.7 | 3 | 20.5 | 10.4 | 3.74 |

Each helps, and each pays the cheats that can earn that record: informed rings pass audits, and turncoats have clean crowds. On an old site nearly everyone would have such a record, which comes close to sending no effect at all. And none can help in the trace, which has no audit and no clean release.

## Asking whose gap it can be

What sets the case apart is the company. The regulars' gaps can be made up from the claims of members who seldom come. A ring's gap is many times all that its honest company claims, and its members attend alike.
So a member is spared if those with at most a quarter of its crowds claim at least the gap. The prior already counts crowds, so this needs no new state.

| without audits: the share of the effect that a spared claim keeps in its own swarm | racers credited | fake paid | `ring` | `ring-rotating`, honest/fake | `ring-turncoat` | the trace, five seeds: credited |
|---|---|---|---|---|---|---|
| nobody is spared | 88.2 | 24.6 | 1.29 | 99.78/10.4 | 3.70 | 31 to 62, with up to 3 suspects |
| all | 100.0 | 9.3 | 1.27 | 99.75/10.5 | 3.68 | 72 to 94 |
| **half** | 100.0 | 8.3 | 1.24 | 99.73/10.6 | 3.76 | 78 to 100 |
| none | 100.0 | 7.3 | 1.25 | 99.57/11.3 | 3.67 | 89 to 100 |

In the last three rows no seedbox of the trace was suspect, but with the whole effect one was in the scorer's own test. With none, the honest lost 0.2 points beside a ring whose members take turns, so half is kept.
The cheat that this invites is regulars who inflate by no more than the strangers claim. In the trace, seedboxes that claim 1.4 times the truth were paid 66% of their fake bytes before, and 69% now. At twice the truth it is 18% and 14%.

The first version spared regulars in any unbalanced period. Gaps from timing, excuses and unproved free downloads are no stranger's doing, and sparing there only moved doubt to honest newcomers. It now needs a gap beyond those, and leaves storms out. The figures of `regulars` did not change.

With six inflaters in every release and no witness, up to a quarter of the seedboxes' upload is still held. That is a known issue.

So is the reverse case, which a cross-check found after the choice. If one of eight regulars triples and no witness comes, the others are credited 89.2%, and 89.1% with nobody spared. With one of four, the honest strangers fell from 94.7 to 90.6%; there the inflater was paid in full and an honest regular was suspect with or without the rule. No remedy has been tried.
