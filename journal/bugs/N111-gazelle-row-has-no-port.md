# N111: on Gazelle, a Transmission under its next peer id lost its bytes

**Found by.** The tester of the clients and connectors.

**How it showed.** A real Transmission uploaded 8,395,264 bytes after the move and verified its data. Its `stopped` was acknowledged, and nothing counted.

**Cause.** Its row was looked for by address and port, and Gazelle stores no port.

**Fix.** A row without a port fits any port at its address. A `started` does not take such a row, since it may be a second client's behind the same address. This is safe only with [N110](N110-transmission-takes-another-row.md) fixed.

**Test.** `TestAnImportedTransmissionCountsNothingThatAnyOfItsRowsHas`, with both orders of the rows and all three ways to store an endpoint.

**Cost.** None.
