# Can a storm ask for a piece before it pays?

**Problem.** A storm pays an account with no data about 96% of a claim of one copy down and eight up ([third-adversary.md](third-adversary.md)). A member is **unproved** until it has sent
a witness a good piece, and its **surplus** is what it claims beyond its download. The aim is that unproved surpluses add up to at most the 2% of slack. For a storm of newcomers it was missed until [tours](storm-tours.md).

## One piece before the calm: it fails

Commit de97145, on the branch `storm-proofs`, asks the largest surpluses for one piece in every round before the calm, at most twice each. The request is a serving audit, which waits for an unchoke, or a probe,
which the simulator serves nine times in ten even on a busy line. The strict limit pays all unproved surpluses together 2% of the backing. These are means of seeds 7710 and 7711, at 6,000 members and two days.

| early audits | witnesses | limit | honest paid in `storm` | in `storm-harsh` | eight for one, in `storm-dataless` |
| --- | --- | --- | --- | --- | --- |
| **none** | 64 | 8 downloads each | 99.4% | 97.0% | 96% |
| none | 64 | strict | 81.7% | 76.0% | 19% |
| serving | 64 | strict | 82.4% | 76.1% | 19% |
| probe | 64 | strict | 83.0% | 77.5% | not run |
| serving | 2,048 | strict | 96.9% | 87.0% | 14% |
| probe | 2,048 | strict | 99.0% | 84.4% | not run |
| serving | 2,048 | 8 downloads each | 96.9% | 90.8% | 98% |

We had guessed that a few large surpluses hold most of the bytes, and that the cost in bytes was the obstacle. Witnesses never took more than 0.65%. The obstacle is turns.
In `storm`, 1,800 of 6,000 members have a surplus. A witness is in a swarm once at a time and a round comes every 7.5 minutes, so the three rounds before the calm proved about 130.
Unproved surpluses stayed near 19% of the backing, and 23% in `storm-harsh`.

Even a witness for every third member left 5 to 7% unproved in `storm-harsh`, presumably of members that finish and leave between two rounds. So a witness that visits many members
in one session would not be enough at this pace of planning. The last row also shows that audits in bulk during the downloads cost honest pay by themselves. We did not find out why.
No design came near enough to be run at 60,000.

## One limit for all the unproved: it helps where members have a record

A piece sent in any swarm proves a member. In a harsh storm after two days of a community's life, unproved surpluses were 0.14% of the backing, and the strict limit cost nothing.
So only a crowd of newcomers needs the loose one. The scorer now pays unproved surpluses together the slack, or half of those members' downloads if that is more.
Honest newcomers need about a third. A switch between two limits would have let a ring of accounts choose the loose one, whereas here each charged copy buys only half a copy more.

In its scenario `surge-dataless`, 3% of 2,000 members hold no data. Each cell is before and after.

| the community's age at the storm | seeds | honest paid | two for one | eight for one |
| --- | --- | --- | --- | --- |
| 48 hours | 7710 to 7713 | 99.90%, 100.00% | 96%, 67% | 56%, 31% |
| 12 hours | 7714, 7715 | 99.3%, 99.7% | 99%, 69% | 61%, 44% |
| 6 hours | 7714, 7715 | 98.1%, 99.4% | 99%, 70% | 80%, 47% |
| 48 hours, with 15% dataless | 7710, 7711 | 99.7%, 99.9% | 86%, 66% | 31%, 22% |

In the first row the accounts together gain about 1.8% of the members' downloads, which meets the aim. One honest member of 7,760 became suspect there, and none before.
`storm`, `storm-harsh` and `storm-dataless` did not move at all at 6,000 members, nor the first two at 60,000 (seed 17301). So among newcomers eight for one is still paid 96%.
A ring with more than 4% of the downloads can still be paid 1.5 times its charge. One real piece, ever, lifts every limit, and a freeleech download costs nothing.
