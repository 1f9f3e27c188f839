# Webhooks, and rotating the operator's token

## The problem

Staff learned of a case or a dead node only by looking. Events must outlive the node that sends them.

## Where events wait

| option | why not, or why |
| --- | --- |
| A queue in each member shard | It needs new state in the ledger and one sender for each shard, and repairs have no shard. |
| A reader of the feed | The feed has totals and not transitions, so the reader needs its own replicated memory, and it reads every account's change. |
| The brief audit log, with a cursor for each webhook (chosen) | Bans, pardons, referrals and pauses were already there, replicated and in order. |

Only the last was built. Cases, convictions and repairs are states, and no act makes them. The directory's leader already compares states in rounds, so it now logs those that are new.
The directory remembers which it has logged, so a new leader repeats none. A shard that does not answer ends no case. The price is that a state which ends within one round gives no event.

A repair's text has figures that change while the problem lasts, so its key is the text without them.

The cursor moves after each answer, which costs one command for each event. Chats accept only a few messages a second, so batching would gain nothing.
Discord's text goes in a code block, because that leaves one character to replace, where escaping must know all of its markup. Neither chat was tried for real.

## The operator's token

Each node reads it from a file, so during a rolling change some nodes refused each token. A second line in the file would have needed two rounds of restarts.
Instead a rotation stores both hashes as credentials that expire, which every node honours.

Reading that code showed a hole: the fast path for a member's totals and verdicts did not ask whether the node's own token had been replaced. It does now.
