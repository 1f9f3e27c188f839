# A restore is cut by causal time

**Problem.** A restore cut each log at one stamp, and then held a group back before any command whose cause another group lacked. The causes were [a list](continuous-backup.md#the-cut) of 15 rules.
Two were missing, since their commands do not name a cause: an announce's terms, and the move of a hybrid's account. A tester showed both with clocks 1.5 s apart. Every new command between groups could add another.

| option | outcome |
| --- | --- |
| Two more rules, with the cause's position in the command | Rejected on paper. Each announce would grow, and the list would remain. |
| Make the stamps themselves a hybrid logical clock | Rejected on paper. One fast clock would move every shard's deadlines. A millisecond is also too coarse to part a change from the one before it. |
| A vector of positions in each entry | Rejected on paper. It grows with the number of shards. Every node hears from every group, so it would be no more exact than one number. |
| **A hybrid logical clock beside the stamp** | Built. It adds 8 bytes to an entry and about 9 to a frame, and nothing to a command. Its time was not measured. |

The cut is now one comparison. The rules are gone, and so are five methods that the state machines had only for them.

## What the clock alone did not give

- **The end of the backup.** The logs are read at different instants, so the last segment can have an effect without its cause, and the cause may have any earlier time. Dropping that segment would lose a second more.
  So the node that is asked first moves its clock past the segment's moment, and the barriers carry that to each leader. Whatever follows from a later commit is then later than the moment.
- **Restarts.** The time is kept with each snapshot and entry, since a node can restart within its clock's error.
- **A group without a leader.** I first expected to delete every rule. But the end of such a group's log may be lost, and by the clock everything after it depends on that. Cutting there could give up hours of the other shards.
  If the gap is at most 3 s, as when machines die one after another, the last moment is now the last that every group has. After a longer one the others keep their work, as in a salvage, and `restore` says so and names the consistent moment.
  One rule stays for that case: a ledger stops before a batch that its source's copy lacks. The old rules could also stop the directory there, and did not say so.
- **A change that began before a base.** `--before-entry` took its time from its ticket, which is a stamp. It now searches the base before.

The price is that `--until` goes by the fastest clock for all groups. Before, only the groups of that clock's node and their dependants ended early.

## Checks

Three real hosts with clocks that jump by up to 3 s write and read at random over slow links that lose frames. The oracle is what each node had been told when it sent a command.
In 12 seeds, 18,905 pairs had the effect stamped before its cause, and none had it earlier in causal time. No closed moment lacked a cause. The test keeps 8 seeds.

Of seven faults planted by hand, the first tests found five. They missed a frame that relies on the one before it, and a frame with only its first item's time. A direct test now has both.

## Nine bytes found a cliff

The test of a storm that needs 1.4 times every link then had 9 changes of leader, where it allows 4. Without the clock it had 9 at 1.41 times and 23 at 1.44, so it had passed by under 1%.
Once the queue on the new leader's link was over 150 ms, that node was found distant, although another link was known to be full at the same rate. Such a delay no longer counts, just as a backlog already did not.
There are now 4 changes at five loads from 1.4 to 1.6 times. At twice the link's width there are 11, which was not traced.
