# Mending history waited for a replica that could not answer

**Found by** the developer who joined two partial histories, as a mend that took over 60 s on contended cores.

**How it showed.** With one disk lost and damaged history on a second, the test spent 13 of its 18 s idle.

**Cause.** The node asked the lagging third replica three times before it turned to its own damaged archive. That replica needed a snapshot first, so each request timed out
after 4 s, and all shards waited in one queue.

**A wrong guess.** Pebble's search for a flipped bit was the suspect. Its checksums take 0.4 s for a block of 32 KiB and 1.5 s for one of 96 KiB, at each failed read, but it did not show in this test's profile.

**Fix.** Until it has tried its own archive, the node asks only replicas that keep up.

**Cost.** None in that test, which takes 6 s. It turns to its own archive after 2.5 s without such a replica.

**Test.** `TestAReplicaThatIsBehindIsNoPromptSourceOfHistory` in `internal/cluster/replica`. `TestTwoPartialHistoriesAreJoined` runs the whole.
