# J32. A true vouch was refused at a secondary address

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** The API listened on a secondary address. `cluster vouch --config` got 403 on that very machine, and the shards stayed down.

**Cause.** Linux dials such an address from the network's primary one, and only the dialled address counted as the machine's own.

**Fix.** Every address of the machine counts. Binding the command's socket would have left a script's call refused.

**Test.** `TestAVouchIsTakenFromAnyAddressOfTheMachine` in `internal/api`.

**Cost.** None.
