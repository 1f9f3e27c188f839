# A forwarded address that does not parse refuses every announce

**Found by.** The tester of the clients and connectors, in the second pass over 79328b7.

**How it showed.** Behind two nginx servers joined by a Unix socket the header ended in `unix:`. Every announce got 400, and nothing was logged.

**Cause.** A trusted proxy's header that held no address was a bad request.

**Fix.** `unix:` is passed over like a trusted proxy. With any other such value the announce counts under the proxy's address, and the node logs the fault as it does for a missing header.

**Test.** Two cases in the port's test of forwarded addresses. One had required the 400, against the manual's "with a wrong setup announces still count".
