# The memory budget

## The problem

A node had no idea how much memory it might use. Its collector was tuned for a heap near 1 GiB, and above 120 MB of garbage a second it went into *haste* and set `GOGC` to 400.
With 5 million peers a node had 1.65 GiB live and 3.6 GiB resident. Nothing bounded the state, so a site that outgrew its machines would have lost all nodes at once to the kernel, and again at each restart.

## Who decides

| option | verdict |
| --- | --- |
| Each replica refuses by its own memory | No. Replicas would differ. |
| The front end refuses every `started` | No. A resume is a `started`, and a new peer need not send one. |
| A logged limit on each shard's records | No. It needs a price for each record, and most of a small node's memory is not records. |
| A logged switch in each shard | It works, but needs a command, a stored field, a rule for splits and one for restores. |
| **Each announce carries an admission** | Chosen. Nodes tell each other theirs in the heartbeat, and the front end copies the strictest of the shard's nodes. Nothing is stored. |

A silent node's last word stands until it is declared dead. Otherwise a small node's restart would open the gate, and it would come back to a state that it cannot hold.

## Who is refused

A first announce is only a base, so whatever a client moves while it is refused is lost. My first rule refused every client without a record. But a client that restarts has a new peer id,
is still in others' lists, and goes on moving bytes. So there are two stages. The first refuses only members that are new to the swarm, who are in no list. The second also refuses further clients,
since one member may have 400,000 records, but still takes a restart at the old endpoint, which reuses its record.

The first rule for imports went by the body's size. That would have stopped a bridge that sends all its rows again, so it now counts the rows that are new.

## Under a hard limit

Three nodes ran in cgroups of 600 MiB, with windows of 15 s. One generator kept 50,000 peers at 2,000 announces a second, and another tried to add 3 million.
Once the nodes were full, one was killed, another lost its disk, and a backup was taken. There were two runs.

| | |
| --- | --- |
| Peers taken | about 570,000 |
| Announces that one node refused | 517,000 |
| Anonymous memory, against a budget of 540 MiB | at most 521 MiB, sampled every 10 s |
| Kills by the kernel, wrong totals, differing replicas | none |

After the gate had closed, the need of the node that never restarted still rose from 70% to 83%. That was its Raft log kept for the returning nodes, members' latest announces, window buffers and holes in the heap's spans.
Each of those is bounded, and they are why the first stage is as low as 70%.

## Where the memory went

One node had 5 million peers on a million torrents, from `bench --largest-site 0.2`.

| | MiB | bytes a peer |
| --- | --- | --- |
| Records, lists and indexes | 536 | 112 |
| Arenas, nearly all accounts | 482 | 101 |
| Swarms and their map | 392 | 82 |
| The directory | 90 | 19 |
| Raft log, window buffers, latest announces and the rest | 190 | 40 |

With 100,000 suspects a node peaked at 5.6 GiB, and made 1.9 GiB of garbage a second while idle. Two thirds of that came from listing every suspect's whole account in each round of automatic actions.
Refusing peers cannot help against that, and under a hard limit of 1,500 MiB the kernel killed the node.

Rounds, cases and webhooks now list *summaries* of about 70 bytes, which a member shard keeps until the account changes. Whole accounts are read only for the cases that are shown.
A cursor of changes would have sent less, but on a busy site nearly every member changes in every round, and the leader would have had a copy to keep right.
Under the same limit the node now survives and peaks at 1,237 MiB. It still makes 400 MiB of garbage a second, by scoring 20,000 torrents' held bytes again in each window of 6 s.
