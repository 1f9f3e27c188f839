# N512: a long outage ended old passkeys, hybrids' turns and the scorer's history

**Found by** the developer of [N401's fix](N401-reports-dropped-after-a-long-outage.md), by reading. The tester of clients' records showed the passkey on real processes, as N600.

**How it showed.** In tests with an outage of four days, a replaced passkey no longer counted, and a hybrid's client was not handed over. An honest seeder that was heard an hour after the outage got 4 bytes of a GiB, whose download had been reported before it.

**Cause.** All three aged by logged time, while the counters that they concern age by served time.

**Fix.** From feature level 5 a window's inputs say how long the outages within its horizon were. The directory has no ticks, so the round of automatic actions tells it where the horizon of every torrent shard begins. A shard that is down for days therefore also gets the unlistings that it has missed.

**Refuted.** A shard's withdrawals only fence imports, whose tickets end after two days of logged time, which is less than any horizon.

**Tests.** `TestAReplacedPasskeyCountsForAHorizonOfServedTime`, `TestAHybridsClientIsHandedOverAfterALongOutage` and `TestADownloadBacksAClaimThatALongOutageDelays`.

**Cost.** The directory forgets none of these while a torrent shard is down. A site with hybrids logs one more command an hour.
