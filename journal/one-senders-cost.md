# What one member or one witness machine can cost a shard

One passkey stopped a shard for minutes ([J20](bugs/J20-one-member-stalls-a-shard.md)), and one witness machine filled every node ([J21](bugs/J21-one-witness-fills-every-node.md)). Both kept to every limit that there was. The times here are from a shared machine, and rough.

## Walks over a member's records

A member may have 128 records in a swarm, and each can hold 1,536 steps behind missing `seq` numbers. Beside 120 such, a new Transmission took 6.6 ms. It now takes about 0.02 ms.

| walk | what it reads now |
| --- | --- |
| The heir of an imported Transmission, and whether a record may retire | The account's first bits. |
| A relaunch, a rename, an interrupted download, and every use of `Counted` | Its head, which ends before the runs, facts and steps. |
| The earlier life whose place a new client takes | Whole accounts, up to 4 KiB from level 7. |
| A tick that ends waits | Whole accounts, up to 1 MiB a tick from level 7. |
| A sweep | A whole account only if the record may retire. |

The first two and the last give the same results as before, so they also protect a cluster that has not switched. A smaller limit on steps would have been simpler, but would refuse numbers that count today.

A head cannot show that an account ends where it should, which is how level 5's stray dates are found. I first took those to follow only imports, but a forgotten client's return wrote them too. So the head looks at the place where one would be.

## Steps

A step takes about 15 bytes, and stays while its client announces. At three nodes' full rate one member could add about 2 GB in a day, since the quota on records does not go by their size.
A member's accounts now share 2.4 million steps beyond the first 64 of each. The count is kept as accounts are stored, and does not fall when a record ends. To be exact it would have to be rebuilt from every packed swarm at each start. A member whose count is too high only has its oldest missing numbers refused sooner.

## The backlog

In a test whose Machine applies a quarter of what is offered, a minute's load left a backlog of three minutes, and 52 of a possible 1,500 announces were answered.

My first limit was 2 s of work, with a refusal past it. The backlog fell to 4.5 s, and still only 52 were answered: a batch is sent again after 1.5 s, which voids the answer that is on its way. With 1 s, over three quarters are.
A refusal would also lose stops, so announces past the limit wait at their node, whose gate sheds routine ones first.

The limit applies only while entries wait half a second for the Machine, and goes by the best of three spans of work. So a single seal or stall limits nothing. What is logged in the first second of a flood is still bounded only by the gates and by bytes.

## Claims

Every stop, restart and new peer id begins a claim. They were merged only past 400,000 in one torrent, and never across peer ids, so one member could keep millions. A refusal would lose bytes, and a count for every member would cost the hot path a map. Eight counters find a member that makes over a ninth of a shard's claims, and never count too many. A member that hides below that ninth adds at most an eighth to what the others keep.

## Reports

Merging a stay's observations is no bound, since a machine may open thousands of stays, and it would change what the scorer sees of honest ones. A 409 makes our witness drop the report, so the answer is a 503.

A flat share for each shard cannot be both small and enough for a storm, which draws all of a machine's witnesses into one shard. An allowance for every swarm grows with the site. So the room is a share of a million observations, and eight for each record of the one largest swarm.

## What is still bounded only by rate

A stay keeps up to 1,024 gaps for a horizon. Each takes a report, so the room for reports slows that too, and stays with gaps put their machine in arrears.
