# N302: HAProxy gave up on a node whose queue was full

**Found by** the tester of the fixes to operators' tools.

**How it showed.** Of 2,500 `stopped` over HTTPS through `deploy/haproxy.cfg` to one small node, 577 to 1,211 were closed and never counted.

**Cause.** A full port ignores SYNs. HAProxy made four attempts of 2 s, while its clients would have waited for 45 s.

**Fix.** The configuration retries 60 times, and chooses a node anew each time. All 2,500 were then counted, after at most 9 retries.

**Test.** `TestHAProxyWaitsForAFullQueue`.

**Cost.** In an overload HAProxy may hold a connection for two minutes. Sites must copy two lines into their own configuration.
