# An announce whose batch expires early is refused in a failover

**Found by** the tester of overload and failover.

**How it showed.** Over HTTPS at a 6 s interval, one or two of the few hundred announces that outlasted the grace in a failover got a 503, although none was overtaken.

**Cause.** A batch expires with its earliest request, up to 100 ms before the others, and TLS handshakes spread their times. The front end held an announce only if its own time had passed.

**Fix.** The cluster's error for an expired command is `fsm.ErrExpired`, and the front end goes by that too. It costs nothing, since an overdue announce states its own age.

**Test.** The case "a batch that expires early" of `TestAnAnnounceIsHeldThroughAnElectionThatOutlastsTheGrace`.
