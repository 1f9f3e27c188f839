# N75: behind a proxy, a client chose its own address (also R90)

**Found by** the tester of witnesses and the announce port's edge, and the tester of outside services.

**How it showed.** A banned client was acknowledged at an address of its choice behind a proxy that set only `X-Real-IP`, after a PROXY header that named nobody, and behind a balancer that sent none.

**Cause.** Three sources were believed, whichever came. A proxy passes on those that it does not set.

**Fix.** `proxy_header` names the one source, and a listed proxy's request without it gets 400. A proxy that does not send the configured source still lets a client forge it, which no port can tell. But it now has every honest client refused, and so cannot go unnoticed.

**Test.** `TestOnlyTheConfiguredSourceNamesTheClient` and `TestAListedProxyThatNamesNoClientIsRefused`.

**Cost.** Sites with `X-Real-IP` or the PROXY protocol must add the setting as they upgrade each node. One port cannot serve both kinds of proxy.
