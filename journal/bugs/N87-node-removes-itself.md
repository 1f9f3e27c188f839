# N87. Removing a node on that node said that it had failed

**Found by** the tester of changes to a cluster.

**How it showed.** The node was removed, but the command exited with 1 after 28 s. Its status then called the other nodes silent, and asked for the removal again.

**Cause.** The others drop a node as soon as they apply its removal, before it has their answer.

**Fix.** A node refuses its own removal, and says to ask another. Delaying the others would have kept a removed certificate in use. A drained node that nobody answers now says that it may have been removed.

**Test.** `TestANodeDoesNotRemoveItself` in `internal/api`.

**Cost.** That request now gets 409.
