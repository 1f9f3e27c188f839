# Trials that the member's address called

A trial in which the witness's dial failed goes to whoever calls from the member's address, so it must not convict. The options were:

- **Count dropped connections too.** It mends only the attack that crowds the member out. A client that never calls leaves the neighbour as the one connection: 63 wins to 0. Not built.
- **Count such a trial as a lost bet.** It is sound, but a member whose dial fails now and then could not be convicted, and staff would see nothing of one that is never dialled.
- **Open no port at all.** Three members in ten would have no closed audit, and their proxies would never be shown to staff.
- **Two books of bets**, which is what was built. One queue puts the trials in order. Each book takes the other's finished trials as discarded.

That keeps the bound. The kind of a trial is settled before its request is sent, so an enemy who makes dials fail has the power of one who has trials discarded, and
the slots already pay for that. A dialled trial that is spoiled must stay a lost bet, so at level 3 a result can be both `Dialled` and `Spoiled`. A missing trial has no kind, and loses in each book in which its swarm is armed.
This needed no new field in a trial's result, and so no new stored format.

The second book begins with a member's first usable called trial, so other members' records do not grow. It ignores passkeys, since a new one changes no neighbour.
A dismissal empties it. Once it is at the bar, and the first book has no armed swarm, the planner tries the member every four intervals instead of in 24 swarms at once.

With a fifth of the reports lost, about 63% of the liars that cannot be dialled are referred in two days (37 of 57, on eight seeds). Leaving the slots out of the second book was tried, and gave 38 of 62, so they stay.
Most of the rest meet so few peers that they first lie on the second day, or have under ten verdicts.
