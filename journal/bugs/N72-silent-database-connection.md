# N72: a silent database connection stops all credit

**Found by.** The tester of the connectors.

**How it showed.** A connection lost its packets from a `COMMIT` on. Nothing reached the site for 939 s, and the holder kept its lease.

**Cause.** The driver's `COMMIT` and `ROLLBACK` heed no context, most other statements had none with a deadline, and the lease asked only whether its own connection lived.

**Fix.** The deadline is on the socket, so it covers every statement. Dials and writes get 15 s. After 15 s without a byte, the bridge asks on a new connection whether the server still has the silent one, and closes it if not, or after 10 minutes. A holder whose exports have all failed for 45 s gives up the lease.

**What failed.** A plain time-out on reads would cut off a long statement for good, each time it was tried. Our first probe looked for the thread in `information_schema.processlist`, which hides it while it runs a trigger of another definer. Each connection now holds a named lock, and the probe asks for that.

**Cost.** One more statement for each connection. One of the 24 connections is kept for the probe.

**Test.** `TestASilentConnectionToTheDatabaseStopsNothingForLong` and `TestAHolderThatWritesNothingHandsOver`. `TestAStatementThatTheDatabaseWorksOnIsNotGivenUp` caught the first probe.
