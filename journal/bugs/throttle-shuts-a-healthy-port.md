# The throttle shuts a healthy node's port

**Found by** the tester of overload and failover, before the throttle was released.

**How it showed.** After a hiccup of 0.6 s and a route that was 50 ms longer, a node at 370 announces a second ignored SYNs for 34 s, and over 6,000 announces had no answer.
A node that had lost its peers, and had one client in 20 nearby, ignored 90% of SYNs for as long as they were away, where it owes a 503.

**Cause.** Delay alone engaged the throttle, and one reading was enough. The shortest of 16 handshakes was compared with a low quantile, so jitter looked like a queue.
It asked whether a delay was its own only once the port was nearly closed, which a small delay took half a minute to bring about.

**Fix.** It engages only in a surge or a stall, and measures the rise from the top of the usual jitter. After half a second of dropping it checks, with a nearly closed port, whether the delay goes.
[The design](../throttling-connections.md#telling-a-queue-from-a-route) has the options and the figures.

**Cost.** Without a surge, a narrowed link is throttled about 2 s later. Each check leaves clients waiting for one or two seconds.

**What followed.** This left false alarms, so [it was replaced](throttle-takes-a-route-for-a-queue.md), and its tests with it.
