# N300 and N301: a front-end node's proxies were judged together

**Found by** the tester of the fixes to operators' tools.

**How it showed.** With two thirds of the members behind a proxy that named no client, 17 of 20 `stopped` that came directly or through a sound proxy got 503. With a fifth behind it, a client of that proxy could choose its address.

**Cause.** The fix of N75 took the front-end node for the proxy of all its requests, since the link named none.

**Fix.** The link carries each request's proxy if both ends agree on that in the TLS handshake. A proxy is known by its address and its front-end node, since each may have one at 127.0.0.1.

**What was rejected.** A front-end node cannot judge by itself, since it cannot tell a member from a made-up passkey. A new version of the link would cut off front-end nodes during an upgrade.

**Test.** `TestANodeLearnsWhichProxyPassedARequestOn` and `TestAProxyIsJudgedByMostOfItsMembers`.

**Cost.** A request takes up to 17 more bytes on the link. The proxies of a front-end node of the last release are not judged until it is upgraded.
