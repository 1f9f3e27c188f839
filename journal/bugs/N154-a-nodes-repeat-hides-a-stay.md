# N154: a node's own repeat of a join marks complete verdicts

**Found by.** CI's black-box check, in two runs.

**How it showed.** A verdict read `insufficient_evidence`, although its witness had joined once and reported everything.

**Cause.** Both joins were slow and met a fault. A node sends a command again when its leader changes, and since the fix of N151 that copy passed for a second stay. We read this from the code, and did not see the copy in a log.

**Fix.** From level 5 the command has a random id, and the shard remembers the latest ids.

**Test.** `TestANodesOwnRepeatOfAJoinIsNoSecondStay`.

**Cost.** Each join carries an id, and a shard stores the latest ones.
