# The throttle takes a route for a queue

**Found by** two testers of the throttle, before it was released. Two rounds of patches had left three cases.

**How it showed.** A node whose link was never full ignored SYNs, and clients had no answer within 10 s: after a stall on a jittery route, for the first 10 s on a route that was 2.1 s longer,
and on a lone node with near and far clients. 79328b7 answers all of them.

**Cause.** The throttle engaged on the length of a delay, and only then asked whether that was its own, by closing the port.

**Fix.** It engages on a delay that grows evenly while handshakes keep ending, which no change of route does. Any other delay counts only from 3 s, or in a surge of over 2,200 connections a second if it holds up the nodes more than the clients. [The design](../queue-or-route.md) has the options and the figures.

**Still open.** A route of over 3 s, and other traffic that fills a buffer on the way, can close the port for some seconds. The design says why they cannot be told apart, and names their tests.

**Tests.** In `internal/frontend/throttle`: `TestALongerRouteIsPutUpWithAfterAStallOrInASurge`, `TestARouteOfSecondsCostsNoSYN`, `TestOneLongerRouteAfterAnotherIsPutUpWith` and `TestACutOffNodeWithFewNearClientsStaysOpen`.
They allow no dropped SYN, and all fail on the second throttle.
