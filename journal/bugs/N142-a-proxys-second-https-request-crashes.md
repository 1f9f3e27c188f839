# N142: a listed proxy's second HTTPS request crashed the TLS process

**Found by** the tester of the fixes to credentials and limits. The last release has it too.

**How it showed.** The second announce on a kept connection from an address in `trusted_proxies` ended the process, and everyone's connections.

**Cause.** The stream took what lay beneath TLS for its socket, unchecked. For a proxy that is the reader of the PROXY header. The tests sent both requests at once, and so never read a second time.

**Fix.** The stream is given what it needs of the socket when it is made.

**Test.** `TestAProxyKeepsItsTLSConnectionForLaterRequests`.

**Cost.** None.
