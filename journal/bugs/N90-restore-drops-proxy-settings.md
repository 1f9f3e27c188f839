# N90: a restore or a replaced machine loses TLS and `trusted_proxies`

**Found by.** The tester who followed the manual as a new operator.

**How it showed.** After the documented steps, peers were listed at the proxy's address, and ports served plain text.

**Cause.** The steps install the kit's `node.toml` over the one that the operator had edited.

**Fix.** The steps were wrong, and were changed. Installing now has each edit made in the kit too, and restoring and replacing name the settings to carry over.

From level 5 each node also tells the directory which of these settings it uses. One that begins on a new disk is compared with its predecessor, or with all nodes if its number is new. The status, and so the webhooks, name what it lacks until its next start, and `restore --config` prints the same.

**What was rejected.** The cluster cannot supply the settings, since keys and proxies differ by machine. Refusing to start or restore would stop an emergency's restore on machines that rightly have no proxy.

**Test.** `TestTheManualInstallsReplacesAndRestoresAsPrinted` takes its commands from the manual. It has stand-ins for `useradd`, `runuser` and systemd, and a folder for the bucket.

**Cost.** One entry in the directory for each start. Only the names of settings are compared, and a backup from before level 5 has none.
