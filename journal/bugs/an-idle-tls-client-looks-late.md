# An idle TLS client that hangs up looks late

**Found by** the tester of the port's waits. It came with the fix that takes a request's age from the kernel, and release 79328b7 does not have it.

**How it showed.** A TLS connection was idle for longer than the grace, sent an announce and hung up. At intervals of 6 s and 5 minutes, 24 and 30 of 40 were refused as too old. Behind nginx with an HTTPS upstream, 6 of 48 aborted stops were lost.

**Cause.** A client's closing alert is data too, so the last data's age says nothing of a request before it. The port then dates the request from its own last reply.
Idle connections are closed after two minutes, so by reading the default interval is safe.

**Fix.** Without that rule, a request that waited through a pause would look new. So the port [notes when it last found the connection empty](../port-faults.md).

**Test.** `TestAnIdleTLSClientThatHangsUpIsNotLate`, in `internal/frontend/port`.
