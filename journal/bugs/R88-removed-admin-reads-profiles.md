# R88: a removed admin could read the profiles of a cut-off node

**Found by** the tester of witnesses and the announce port's edge.

**How it showed.** A node with an old copy of the directory took a removed token for its profiles, and for a vouch.

**Cause.** Routes that work without a majority trust that copy.

**Fix.** Without a majority, a route for admins takes only the token in the node's file.

**Test.** `TestWithoutAQuorumOnlyRepairsWork`.

**Cost.** Staff need the operator's token for profiles during an outage. A node that has missed a removal still shows that token its status and metrics. Refusing every stored token there would blind the alerts just when they matter.
