# R73: a node that fell sick while it sent an import kept its shards

**Found by** the fault simulator.

**How it showed.** The directory's leader gained 200 ms of delay 2 s into an import, and still led three shards 20 s later.

**Cause.** An import can fill its sender's link, so the others left out every second in which a peer sent one, whether or not it did.

**Fix.** Each follower remembers the most bytes of this import that came in a second without a queue. While the import is at most half as fast again, it explains no delay, and the sender's fastest round trip counts.

We first ended the excuse after 10 s. That also moved the shards. But a minute's import through narrow links then had two healthy nodes found sick, where the chosen rule has none at 2 to 24 MiB a second.

A node that fell sick just as its import began had no such second. But an import's queue rises and falls with each step, so a second whose round trips are within 20 ms of each other now counts too.
With 1, 2 and 8 senders on simulated links of 2 to 24 MiB a second, no healthy node was found sick. Nor was a real one whose link of 24, 48 or 100 Mbit/s torrent files filled for 20 s. The sick case has run only in the simulator.

**Stalls.** Those that began with the import looked like its own queue, and hid a follower's too. But a node's kernel tells it when none of its threads ran, which no work of its own explains. A second in which such a node's probes left late now counts, also during a snapshot.
A real leader was stopped for 0.3 s of each second while it imported torrent files. Before, it still led after 25 s. Now it led nothing after 9 s, and kept its shards without the stops.

**What is left.** A node whose route becomes slow while it moves a snapshot is still excused, as `TestKnownBugTheSenderOfASnapshotKeepsItsShardsWhenItFallsSick` shows.
Counting an even delay there too, as for an import, passed that test. Real nodes that sent 12 MB through 2 and 4 Mbit/s were then not found sick either. But their kernel used BBR, which kept under 20 packets queued.
The usual CUBIC keeps a deep buffer evenly full, which would look just like a longer route, and could restart a rebuild for ever. We could not choose CUBIC on that machine, and the simulator's snapshots take no bandwidth, so the change was not kept.
A second attempt needs no guess about the queue. When all its round trips have been 80 ms longer for a second, the sender rests its snapshots, with at most 128 KiB unsent in the kernel. If the delay ends, it was its own. If it outlasts two round trips and 2 s, the node claims no excuse for the next 8 s.
In the known bug's test the node then led no shard, in place of two. At first it did not, since a transfer that began again took the slow route for its base. A real leader that sent 12 MB through 2 Mbit/s rested five times and was not found sick, and the cluster was whole after 55 s with or without the rests.
It was not kept. Busy cores also delay round trips that much, and would then hold rebuilds up, which was not measured. It covers no receiver, and has run only under BBR. It remains the remedy to try.
A lone node of its zone that is slow from its start, and a storm that has filled another link before, were not tried again.

**Cost.** None was seen.

**Tests.** `TestTheSenderOfAnImportGivesUpItsShardsWhenItFallsSick`, `TestTheSenderOfAnImportGivesUpItsShardsWhenItStalls` and `TestANodeThatFallsSickAsItsImportBeginsGivesUpItsShards` in `internal/faultsim`.
