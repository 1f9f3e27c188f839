# N641: an added node served without the others' settings

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** The other nodes were restarted between `cluster add` and a node's first start, or after a node with a higher number had joined. It then served announces without `trusted_proxies`.

**Cause.** [A slow founder](N90-restore-drops-proxy-settings.md) was known by a number no higher than any node's at the others' last starts. Each restart raised that number, and nodes need not be added in order.

**Fix.** The first record names the nodes of its time, and every later one repeats those. Only they are spared the comparison.

**Test.** `TestANodeThatStartsLongAfterItWasAddedNeedsTheOthersSettings`. It fails if each record names the nodes of its own time.

**Cost.** A few bytes in each node's record.
