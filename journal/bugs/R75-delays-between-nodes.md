# R75: delays of seconds between nodes

**Found by** the developer of admission, in the fault simulator and on real nodes.

**How it showed.** With round trips of 3 s, 335 of 500 announces were refused, and a link that broke could not be made again.

**The link: cause.** Three limits were each shorter than such a trip. A dial gave up after 1.5 s, so that a fresh one would soon find a healed network. The handshake takes two trips, and had 5 s.
And the end that finishes it first hears nothing for another trip, but took 2 s of silence for a dead link.

**Fix.** A further dial begins every 1.5 s without ending the earlier ones. The handshake has 8 s, and a new link may be silent for as much longer as its handshake took.

**Cost.** A stranger can hold one of the 256 places for handshakes for 8 s, and not 5.

**Tests.** `TestADialOutlastsALongRouteAndSoonFindsAHealedOne` and `TestALinkIsMadeAndHoldsOverARoundTripOfThreeSeconds` in `internal/cluster/link`.

**The refusals stay.** A forwarded announce needs two trips, and a request is tried for 4 s. We gave it two and a half trips instead, up to 8 s. The simulator then found promise 5 broken, since requests went unanswered for 6 s.
It would not help either: a node needs two trips to renew its copy of the directory, and that lease of 4 s is what makes a ban hold on a node that is cut off. `TestKnownBugAQueueOfSecondsRefusesForwardedAnnounces` stays.

**Two leads.** Real nodes had stayed unready through 12 s of a 300 ms route after a stall of 4 s. In three simulated runs of that, all were in service within the first second and refused nothing after it.
So the cause is probably in real links, which a stall breaks and the simulator's do not. It was not traced, and nor were the 11 changes of leader in a storm at twice a link's width.
