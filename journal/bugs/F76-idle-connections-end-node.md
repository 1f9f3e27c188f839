# With few descriptors, idle API connections ended a node

**Found by** the tester of stress.

**How it showed.** With 4,096 descriptors, connections that only asked `/healthz` ended the node with "too many open files".

**Cause.** The API port took 4,096 connections whatever the limit.

**Fix.** It takes at most an eighth of the limit, beside the announce port's three quarters.

**Cost.** Below 32,768 descriptors the port keeps fewer connections.

**Test.** `TestThePortLeavesDescriptorsForFiles` in `internal/api/apiport`.
