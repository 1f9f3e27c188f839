# F56: one witness report stalls a shard for half a minute

**Found by** the reviewer of the state machines.

**How it showed.** A report with 140,000 entries at an address that 20,000 members shared stopped all three replicas for 23 to 36 s.

**Cause.** Matching visited every entry at an address for every record at that address, and nothing bounded a report.

**Fix.** Matching looks each record up in a map of the report's endpoints, and a report with over 64 endpoints walks the records once instead of the index for each. The results are the same, so this holds at every level.
The API refuses a report of over 10,000 entries, and logs at most 64 events in one command.

**Cost.** A backlog of 500 events for one shard takes eight commands instead of one.

**Tests.** `TestAReportWithTooManyEntriesIsRefused` in `internal/api`, and `TestManyEndpointsAtOneAddressVisitEachRecordOnce` in `internal/core/torrent`.
