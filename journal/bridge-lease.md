# One lease for the bridges, and nothing taken from the database's defaults

## The problem

A tester ran the bridge against other servers and settings, and six of its eight finds had one cause: the bridge took something from the database that it had not asked for.
Its clock ordered calls, `MD5()` named a lock, `DO GET_LOCK` ignored its result, and a page assumed that a locking read sees the latest row.
Every bridge also did all the work, so they needed a named lock for the move and two locked rows for turns and edits.

## The lease

| option | why not |
| --- | --- |
| A row with an expiry time | It needs a shared clock, which was the fault. |
| A row with a counter that standbys watch for 15 s | It needs no clock, but a bridge that is killed and restarted waits 15 s for itself. |
| A named lock alone | A paused holder wakes up without knowing that it has lost it, and its other connections still write. |
| **A named lock, and a term that each transaction checks** | Built. The lock has the released bridge's name, computed in Go. |

These were compared on paper. The term is read last in a transaction, with a shared lock, so a paused holder keeps its successor out only if it stops between that reading and its commit.
The cursor is still compared under a lock, because a commit whose answer was lost may land after the next page was fetched.

The first version had no way to give the lease up. The old test of two bridges showed what that loses: a holder that reaches the database and not the cluster stops the site, where a second bridge
used to carry on. The holder now resigns after 15 s without an answer. The cluster itself is not fenced. A turn is cut off after 12 s, before the lock can have passed on in silence, and a new holder sends every member again.

## Forwarding

Forwarding over the network was dropped on paper. The manual tells operators to let only the site reach `--listen`, and bridges may share a socket or a floating address. So calls go through a table,
without their secret, and the holder polls it 25 times a second. If nobody takes a call within 5 s, or the database is away, the standby makes it itself and sends its note later, with an age and not a time.

## Clocks

Notes stay in their table, so a successor has them. Their times, and those of deferred download and retries, come from the holder's monotonic clock, started at its wall time. A new holder pulls any later
time back to its own. So a wrong clock can shorten a wait or begin it again, and can never put an old call before a new one.

## Defaults

- `READ COMMITTED` would also end error 1020, but it cannot write under a binary log by statement, and the order of locks was tuned under `REPEATABLE READ`. The session now pins that level and turns
  `innodb_snapshot_isolation` off. The tester's busy site went from 0 of 10,000 peers written in 45 s to all of them.
- For a column without a default, naming it in the dry run misses one that is added later, and setting its rows aside writes no snatch ever again. The statement is now repeated without strict mode,
  and any warning but that one is still a refusal. Every other error of a statement, such as a lost column, sets its rows aside, and credit goes on.
- `lock_wait_timeout` alone would still hold rows of `torrents` for 10 s at a time. A page now opens all its tables before it locks any row. The first test of that hung:
  MariaDB's `LOCK TABLES` also locks the parents of a foreign key, so the site's own write waited for its own lock. No setting of the bridge's changes that.

conda-forge has MySQL up to 9.6 and no MariaDB server. Current MariaDB's default is therefore tested by turning the setting on in Debian's 10.11.

## A call that the site gives up while it waits

A call's note holds the row as it was when the call was made. After 5 s at a standby that row could already be a later one, which the call then outranked for two minutes. Only a bridge that had itself been paused looked whether the site was still there.
Now any call that has waited 500 ms is dropped if the site has hung up, and the tables count instead. The look follows the reading of the row, and a standby passes the news on by deleting its row. A call that has begun is finished, or a long list of removals would be left to the guard on removals.
Reading the row when the call arrives was not built: a call by passkey does not name its member until the tracker has been asked.
