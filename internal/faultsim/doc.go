// Package faultsim runs a whole cluster through faults, on one thread and from
// one seed, and checks the promises of docs/promises.md.
//
// The replication host, the data directory with its log, snapshots and archive, the
// transfers, the state machines, the scorer and the pipeline are the server's own.
// Time, the network, the disks and the
// clients are simulated. A run has three phases: faults under load, healing,
// and a quiet phase in which the cluster must catch up and every total must be exact.
//
// # The checkers
//
// Each promise is followed by what its checker requires, and by the planted bugs that it catches.
//
//   - Promise 1: No entry is applied before a majority has synced it, or is ever replaced. No total
//     exceeds what was sent. In the end each equals what was acknowledged; An acknowledgement before
//     the sync. A skipped duplicate check, on announces and on deliveries. A vote from an old disk. A
//     vote below the floor.
//   - Promise 2: No window is sealed before it is due, or before its deadline if a report is owed; its
//     verdicts then read insufficient_evidence. Logged time never falls or runs ahead; An early
//     finalization. A stamp from a bad clock.
//   - Promise 3: Every window and verdict recomputes identically, and each finding is taken once.
//     Replicas' snapshots and archives agree byte for byte; Findings accepted twice. Lost history that
//     is not fetched again.
//   - Promise 4: No read shows less than an earlier one, no step of history changes, and every node
//     knows a member after its import; A local read.
//   - Promise 5: A node that is cut off serves nothing. A running node answers every request once and
//     in time; A request that waits for ever.
//
// The bugs are planted through the compiler's overlay, so the product holds no switch for them. Each
// must be caught by its own promise's checker, with the other four silenced.
//
// # The faults
//
// Beside crashes, partitions and lost disks a seed fills disks, flips bits, fails reads, cuts transfers and
// switches the feature level, from each earlier one to the newest. Some faults wait for an election, a snapshot or
// a change of membership, and strike within milliseconds of it.
//
// TestZonedSeeds runs a quarter as many seeds on five to seven nodes in three zones, mostly with five replicas. It
// also cuts off and destroys zones, loses two disks at once, changes the number of replicas, and rolls a disk back
// while the one node that counts on it is silent. TestSplittingSeeds runs as many while torrent shards split, and
// strikes within milliseconds of a split. TestOutlivingSeeds keeps one of three voters away until it is suspended, and then harms another.
// TestReplacingSeeds does so as that voter is replaced, as its shard splits, or while its disk hangs.
//
// TestTightSeeds has tiny logs and slow snapshots, pauses machines in mid-command, and spoils files under running
// nodes. TestTinyThresholds runs it in builds whose constants are tiny too.
package faultsim
