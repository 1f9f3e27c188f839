# A salvage dropped a ban and a pardon, and did not say so

**Found by** the third tester of the operator's tools.

**How it showed.** One disk had the directory to the end, and another a member shard until 15 s earlier. `salvage` named no shard and printed the directory's time. The banned member was served again, and the pardoned one had lost its pay.

**Cause.** Decisions live in the member shard. It was named only if it lacked batches.

**Fix.** The directory's copy of a standing says how long the member's history was. `salvage` lists the members whose history is shorter. It cannot repeat a decision, which rested on verdicts that may be lost too.
The tester of the change showed that an opening balance was dropped in the same way, so a member shard that [ends before an import of balances](salvage-names-quiet-shards.md) is named.

**Test.** `TestSalvageNamesMembersWhoseDecisionsAreLost` in `internal/backup`.
