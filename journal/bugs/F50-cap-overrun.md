# F50: a member can use up a machine's monthly cap

**Found by** the tester of witnesses and conviction.

**How it showed.** A caller sent blocks that nobody asked for, and called again after each hang-up. In 12 s a machine with a cap of 0.1 GB read 9.5 GB.

**Cause.** Stray blocks were bounded for one connection, only dials were barred afterwards, and a session went on past the cap. Messages other than blocks were not bounded at all.

**Fix.** Everything read from a remote is charged to an allowance that outlasts its connections, and that only our own requests add to. A host's calls share one, and each dialled endpoint has its own:
the first version had one for each address, with which a neighbour could have spoiled a member's audit. Each block is counted as it arrives. One past the take needs room in the month, or the session ends.
A take of less than a piece reserves the whole piece.

**Cost.** Members who call from one address share about 2.3 MB of unasked bytes in a session.

**Tests.** `TestACallerThatSendsWhatNobodyAskedForIsShutOut` and `TestTheMonthlyCapHoldsAgainstManyCallers` in `internal/witness`.
