# N90: a restore or a replaced machine loses TLS and `trusted_proxies`

**Found by.** The tester who followed the manual as a new operator.

**How it showed.** After the documented steps, peers were listed at the proxy's address, and ports served plain text.

**Cause.** The steps install the kit's `node.toml` over the one that the operator had edited.

**Fix.** The steps were wrong, and were changed. Installing now has each edit made in the kit too, and restoring and replacing name the settings to carry over. The program does not check that.

**Test.** Only the tester's script, which follows the manual.

**Cost.** None.
