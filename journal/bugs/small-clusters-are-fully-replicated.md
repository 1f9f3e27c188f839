# The manual said that a fully replicated cluster can lose a node

**Found by** the tester of the operator's tools.

**How it showed.** A cluster of one or two nodes reports `fully_replicated`, and stops when it loses one.

**Cause.** The status has two answers, `fully_replicated` and `can_lose_a_node`, and both were right. The manual gave the first the meaning of the second.

**Fix.** The manual names both. Making the first false was weighed. The upgrade's steps, the example alert and scripts that wait for a new cluster all wait for it, and would wait for ever on a small one.

**Test.** `TestAClusterOfOneOrTwoSaysThatItCannotLoseANode`, on real processes. It replaces an expected failure that asked for `fully_replicated` to be false.
