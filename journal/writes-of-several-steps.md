# Writes of several steps

**The problem.** A write may change the directory and then a shard or the roster, and its node can stop between the two for any time.
[Late attempts](late-attempts.md) guarded the first step alone. F5, F6 and K63 are what that left.

| option | why not, or why |
| --- | --- |
| Note the write's end as a second act | The earlier remedy, and still the one below level 3. It is a check before a step, so a pause between the two defeats it. |
| The act's id in every step, and a table of ids in each group | Each step then happens once. But a paused step that nobody retried still lands on a later write, against the order of the audit log. |
| Keep the steps in the directory, and have its leader roll them forward | A pardon that got 503 would be made minutes later, perhaps after a ban. Imports would pass through the directory's log twice. |
| A fencing token from the first step | Chosen. It is an id and an order at once. |

Only the last was built.

**How it works.** The directory gives the write a ticket, and gives its repeats the same. A ticket is the log's time with a counter, so it goes on rising
after a restore in which a shard is ahead of the directory. `fsm.Fence` keeps each group's recent steps.

- Balances replace a value, so an overtaken one is passed over: it was simply the earlier write.
- Decisions and changes to nodes do more than that, so an overtaken one is refused with 409. Decisions of one kind may cross, or two moderators who dismiss at once would see errors.
- Erasures and deletions need no ticket of their own. They travel among the unlistings, which are ordered, applied once, and fetched by the shard's leader if the node dies.
  A shard remembers them for a horizon, and drops an older import's peers and snatches.
- Names, second hashes and a revocation's notes are in the command of their change.

**What the first draft missed.**

- An import dropped the lines of deleted torrents before it cut its chunks, so two attempts could give different rows the same chunk id. Rows are now cut first.
- An attempt could refuse by its own check while another began the write. It now reads the recorded outcome back, and runs again as a repeat.
- The test found that a retry of a disabling answered 200 with the member's peers still listed, since it saw no new unlisting.

**What remains.** An import of over 2,500 members and torrents takes effect in chunks, each once, so a later write can come between two. If it takes a passkey that a
later chunk needs, the import ends with 409 and says that a part has taken effect. An attempt that is paused before its first step has no ticket yet, and unless another attempt
has ended it, it is a write that arrives late.
