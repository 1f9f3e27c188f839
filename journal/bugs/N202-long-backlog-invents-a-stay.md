# N202: a resent backlog of over 64 lines invented a stay

**Found by** the tester who checked a record of requests against the promises, on real processes.

**How it showed.** 22 whole stays were sent twice, and the next claim read `insufficient_evidence` with every report delivered.

**Cause.** The API cut a request into commands of 64 events, which parted a join from the report that showed it to be a resent one.

**Fix.** That report goes into its join's command, wherever it is in the request.

**Test.** `TestALongBacklogThatIsSentAgainOpensNoStay`.

**Cost.** A command can have 128 events, of which still at most 64 are reports.
