# N101. A remembered wrong clock moved the logs' time ahead for good

**Found by** the tester of the core, with one process's wall clock shifted at a time.

**How it showed.** A's clock was a day ahead. A was stopped and its clock set. Later B's was a day ahead, and A started. The shards stamped a day ahead, and no verdict came.

**Cause.** The reading of a peer's clock only rises until an echo lowers it, since a delayed frame looks like a clock that went back. It counted toward the median from the peer's first frame, also if that frame contradicted it.

**Fix.** A reading counts only for a second after a frame has borne it out, and not once the link has broken. Resetting it at each new connection was rejected, because the expiry of requests needs the upper bound. A node whose frames are all late stamps by its [holdover](N102-slow-clock-stops-logged-time.md).

**Test.** `TestAClockThatWasSetRightHasNoSayInTheTime` in `internal/faultsim`.

**Cost.** None.
