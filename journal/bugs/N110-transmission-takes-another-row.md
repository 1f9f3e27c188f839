# N110: a moved Transmission was counted from another row

**Found by.** The tester of the clients and connectors.

**How it showed.** A real Transmission had verified its data at the old tracker, which left a stale row at its endpoint. It uploaded nothing after the move, and was counted 2.1 to 4.2 MB. A hidden member's two Transmissions took each other's rows.

**Cause.** Every row at the endpoint, or without one, was a candidate, and the order of the import chose among them. The row with the request's own peer id had no precedence.

**Fix.** That row goes first. Under an id that has none, the client takes a row only if there is just one that can be its own. Otherwise it gets a new record, whose base is the highest upload and the highest download of all of them, and the rows stay. A later request under one of their ids counts only what is above that row.

Simply taking the highest row was rejected: the member's second client would then find its own row gone, and be counted from the lower one.

The same mistake made a snatch out of a stale leecher's row beside a complete one. Such a row now says nothing of an unfinished download.

**Test.** `TestAnImportedTransmissionCountsNothingThatAnyOfItsRowsHas`, with both orders of the rows and all three ways to store an endpoint.

**Cost.** A Transmission whose first announce here has a new peer id, and which has a stale row with higher counters, loses the bytes of that announce.
