# N90: a restore or a replaced machine loses TLS and `trusted_proxies`

**Found by.** The tester who followed the manual as a new operator.

**How it showed.** After the documented steps, peers were listed at the proxy's address, and ports served plain text.

**Cause.** The steps install the kit's `node.toml` over the one that the operator had edited.

**Fix.** The steps were wrong, and were changed. Installing now has each edit made in the kit too, and restoring and replacing name the settings to carry over.

From level 5 each node also tells the directory which of these settings it uses. One that begins on a new disk is compared with its predecessor, or with all nodes if its number is new. While it lacks one, its announce port gets no lease and so says "try again", `/readyz` fails, and the status names the setting. `restore --config` refuses likewise. `dropped_settings` says that a change is meant.

**What failed.** The first fix only warned, and forgot the warning at the second start. It also compared a slow founder with the quicker ones, which would now have shut it out. Each record therefore has the highest node number of its time, and only later nodes are compared with all.

**What was rejected.** The cluster cannot supply the settings, since keys and proxies differ by machine. A node that exited would rebuild no replica.

**Test.** `TestTheManualInstallsReplacesAndRestoresAsPrinted` takes its commands from the manual. It has stand-ins for `useradd`, `runuser` and systemd, and a folder for the bucket. `TestWhichStartHasLostItsPortSettings` has the rule.

**Cost.** One entry in the directory for each start, and one more line in `node.toml` for a new machine that rightly has no proxy. Only the names of settings are compared, and a backup from before level 5 has none.
