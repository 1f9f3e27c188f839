# N129: an outage invented seeding time

**Found by.** The tester of the operator's tools.

**How it showed.** A seeder quit as an outage of six hours began, and said `started` after it. It had seeded for 4 s, and got 21,605 s.

**Cause.** A seeder stays listed through an outage, and its `stopped` was lost in it. Only a restore was taken to lose one.

**Fix.** A `started` earns nothing if its peer has been silent for longer than a listing lasts, outages included. So an outage adds nothing to what any lost `stopped` can earn.

**Test.** `TestALongOutageCountsOnlyForASeederThatDoesNotStartAgain`.

**Cost.** A client that seeded through most of a long outage, and was restarted in it, earns none of that time.
