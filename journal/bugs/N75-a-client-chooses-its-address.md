# N75: behind a proxy, a client chose its own address (also R90)

**Superseded in part.** Nodes now tell each other of a silent proxy, and a tie counts against it: see [trust at the edges](../trust-at-the-edges.md).

**Found by** the tester of witnesses and the announce port's edge, and the tester of outside services.

**How it showed.** A banned client was acknowledged at an address of its choice behind a proxy that set only `X-Real-IP`, after a PROXY header that named nobody, and behind a balancer that sent none.

**Cause.** Three sources were believed, whichever came. A proxy passes on those that it does not set.

**Fix.** `proxy_header` names the one source, and a listed proxy's request without it gets 400.

A proxy that does not send the configured source passes a forged one on, and no single request shows that. So each node keeps the latest 32 members that came through a proxy in 10 minutes, and believes nothing from it while most of them were not named.

**What was rejected.** Distrusting a proxy after one nameless request would let a health check, or one member who gets the header stripped, stop the tracker. Counting requests would let a forger outvote the others. A tie counts for the proxy, so that one member cannot shut out another.

**Left.** Until two members have come nameless through such a proxy to a node, a forger there is believed: a sound proxy would send the same bytes. `TestTheFirstForgerBehindASilentBalancerSendsWhatASoundBalancerDoes` plays both, and the forger's history needs a proxy that is not set up as the manual says. A front-end node's link does not name its proxies, so they are judged together.

**The tester's script with HAProxy cannot pass unchanged.** It lists a TCP balancer that sends no PROXY header, and sets no `proxy_header`. Before it attacks, it requires that an honest announce through that balancer is acknowledged.
That request names no client, so the node could only take the balancer's own address for it. A banned client would then get in by sending no header at all, and every peer would be listed at an address where nobody listens. Refusing that request is the fix, so the script stops at its first step.
Its control also needs PROXY to be believed without a setting, while sites behind an HTTP proxy need `X-Forwarded-For` to be. Believing whichever comes was the bug. Learning the source from the first requests would let whoever comes first choose it.

**Test.** `TestOnlyTheConfiguredSourceNamesTheClient`, `TestAListedProxyThatNamesNoClientIsRefused`, `TestAClientOfASilentProxyCannotChooseItsAddress` and `TestAProxyIsJudgedByItsLatestMembers`.

**Cost.** Sites with `X-Real-IP` or the PROXY protocol must add the setting as they upgrade each node. One port cannot serve both kinds of proxy. After a proxy is mended, each node tells up to 15 members to try again.
