# R47: a ring is paid much in some communities (open)

**Found by** the developers of the scorer, in simulation.

**How it showed.** In the worst of 100 communities a ring kept 60%. In the worst of 30 new ones it kept 17.5%, and that one was traced.

**Cause.** One member, with three small honest claims behind it, claimed 238 GB in three windows of one swarm, of which about 213 were false. No witness had met it. The swarm's gap was large, but its speed passed, and the claims were judged plausible while the period was still open. It was convicted eight hours later, and the honest got 87%. We infer that the gap was put on the rest of the ring.

**Two attempts fell short.** A higher bar beside a large gap took the mean from 3.3 to 2.3% and the worst to 11.9%, against targets of 1 and 10. Keeping the totals from raising a claim's odds gave 2.8 and 18.3%. The first is still worth taking: see [the attempts](../attempts-at-the-scorer.md).

**Test.** `TestKnownBugARingsNewcomerIsPaidForItsFirstSwarm`.

**Cost.** None, since nothing changed.
