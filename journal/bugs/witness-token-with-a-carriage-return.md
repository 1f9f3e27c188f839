# A witness token with a carriage return lost its spool at a rotation

**Found by** the second tester of the operator's tools.

**How it showed.** The token worked, but after a rotation the process opened another spool, without its unsent reports and its month's count.

**Cause.** The client trims a token, and the spool was named after the untrimmed one.

**Fix.** It is named after the trimmed one, and a spool under the other name is moved there.

**Test.** `TestSpaceAroundATokenKeepsItsSpool`.
