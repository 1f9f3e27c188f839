# J15: An unreported audit holds upload that a charged download backs

**Found by** the tester of clients' records.

**How it showed.** After one witness died, eight seeders of eight had exactly its take of 4 MiB held.

**Cause.** A missing report's take was booked as sent, so no download could back those bytes, and only a good piece would pay them.

**Fix.** Under `SilenceHoldsNothing` that take is `Unreported` for a member that is not known to send good data. It explains only what no download reaches, and a later good piece still pays it. Booking it as an unassigned stay's was simpler, but no piece pays those.

**Cost.** If the witness did take the bytes in a busy swarm, that member may draw up to the take from the others' backing. The gap is excused.

**Tests.** `TestAnUnreportedAuditHoldsNothingThatADownloadBacks`.
