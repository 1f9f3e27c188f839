# N116: a Transmission that restarted during a move lost its first rise

**Found by.** The tester of the clients and connectors.

**How it showed.** A real one sent `started` with 0 just after the move, and then `stopped` with 8,395,264 and that reply's tracker id. Nothing counted.

**Cause.** Its row was dated at the import. A start within a client's patience of that might have been sent before the row was written, so its run was not placed after the row's bytes.

**Fix.** For a start from zero, the row is dated three minutes earlier. A whole day was tried first. A late `stopped` of the row's own run then counted again.

**Test.** `TestAnImportedTransmissionThatRestartsDuringTheMoveLosesNothing`.

**Cost.** None.
