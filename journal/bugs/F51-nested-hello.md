# F51: nested lists take a gigabyte of a witness's memory

**Found by** the tester of witnesses and conviction.

**How it showed.** An extension handshake with 32,000 nested lists took 13 MB of stack, and 98 connections took the process to 1.3 GiB.

**Cause.** The library's decoder recurses without a limit.

**Fix.** The handshake is read by the scanner of `torrentfile`, which does not recurse and stops at 200 levels. The hello and the handshake have fuzz tests.

**Cost.** None.

**Tests.** `TestADeeplyNestedHelloIsIgnored` in `internal/witness/wire`, which runs with a stack of at most 1 MiB.
