# N422: a stalled database replayed a call that a standby had given up

**Found by** the tester of clients and connectors, on real processes.

**How it showed.** The database stalled for 9 s. The standby's `INSERT` of a call timed out, and ran when the database woke. The holder made that call, which undid a later one, and a freeleech download was charged.

**Cause.** The holder took a row in `lanternhold_calls` to mean that its sender still waited.

**Fix.** The holder asks through the row, and begins only once the sender has answered. It asks again if the call is delayed. Deleting the row after a failed `INSERT` was rejected, since that `DELETE` can time out too, or run first.

**Test.** `TestACallThatNoStandbyWaitsForIsNotMade`.

**Cost.** A call through a standby takes two more writes, and two more polls of 20 ms.
