# F54: a second restart is refused the lease

**Found by** the tester of witnesses and conviction.

**How it showed.** After a rotation the process came up once with the old token. The next start, with the new one, stood by for three minutes and was flagged `shared_token`.

**Cause.** The spool kept only the name of the last process, whether or not that had held the lease.

**Fix.** It keeps the last process known to have had the lease, and up to 16 since. A new process names each in turn until one yields.
Reusing the name of a process that never heard of its lease would be simpler, but a copy of that spool would then share the lease and run trials twice.
A process also goes on stating feature level 2, since a higher level takes the lease from a running holder.

**Cost.** If a process got the lease and died before it heard so, its successor's first request is noted as a rival's.

**Tests.** `TestARestartTakesTheLeaseWhicheverEarlierProcessHasIt` in `internal/witness`.
