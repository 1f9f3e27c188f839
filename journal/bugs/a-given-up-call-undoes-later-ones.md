# A call that the site gave up on undoes later ones

**Found by.** The tester of the clients and connectors, in the second pass over 79328b7.

**How it showed.** A bridge that woke from a pause carried out old calls. A banned member was served, and a leaked passkey worked, for 145 s.

**Cause.** A queued call carries no time, and nobody looked whether its caller was still there.

**Fix.** For 5 s after a pause or the move, a call whose connection has closed is dropped, and a pass follows. Dropping every such call would be simpler, but TCP cannot tell a caller that has gone from one that has only closed its sending half. A proxy that keeps the connection open hides that the site has gone.

**Test.** `TestACallThatTheSiteGaveUpIsNotMade`.
