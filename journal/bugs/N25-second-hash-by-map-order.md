# N25: a hybrid counts twice after a snapshot, by map order

**Found by.** The design review.

**How it showed.** A hybrid was given a wrong second hash and then the right one. On a node that had loaded a snapshot, its seeders got 80 MiB for 50 once the first hash was deleted.

**Cause.** The reverse index held one second hash: the latest on a running node, and any after a snapshot.

**Fix.** It holds all of them, and `secondRow` chooses by the replicated state alone. Only a hash with a row of its own can take turns, so a mistyped one is never chosen. No log entry changes, and stored directories are mended too.

Dropping the earlier pair was the first idea. It would count twice if the wrong hash came second, and would leave stored directories as they were.

**Test.** `TestAWrongSecondHashChangesNoCountInAnyOrderOrAfterASnapshot`.

**Cost.** A slice for each hybrid. As before, a pair cannot be withdrawn.
