// Package replica hosts one node's replicas of every Raft group.
//
// A Host is an event machine with no clock, goroutine or I/O of its own, so the
// server and the fault simulator run the same code. Its driver repeats one turn:
//
//	host.Begin(now)
//	host.Submit(...), host.Receive(...), callbacks from the Env
//	wake := host.Flush()
//
// A request goes through the files in this order: route (gather, find the
// leader, retry), serve (pack into an entry), ready and persist (Raft's output),
// apply, finish. Reads leave that way at read. The rest keeps the groups alive: node heartbeat,
// election, recovery, snapshot, reconcile and handover. In checksum replicas are compared,
// and in stop one that cannot go on is taken out of its group. In monitor the Host feeds
// package health, and in lanes and catch_up it holds back the traffic that can wait.
//
// # The way of a command
//
//  1. Any node gathers the commands for one group into a batch, and sends it to the leader.
//  2. The leader packs the batches of all nodes into one entry, and stamps it with the time.
//  3. The entries of all groups share one frame to each peer, and one sync on each node.
//  4. Once a majority has synced the entry, the leader applies it on that group's executor and
//     answers.
//
// The leader need not be in that majority, so its own disk is not on the path while its followers are
// well. No client waits for a follower of a shard, so that applies entries every 20 ms, or up to 0.3 s
// late on a busy node.
//
// An idle node acts at once. Under load announces wait for a beat that all nodes share, since a sync or
// a frame costs more than the commands in it. Its period is from 2 to 16 ms, and grows with the use of the
// processors, the time of a sync and the round trip. Other commands are proposed in rounds at
// most 4 ms apart, or 7 ms with 15 nodes. Reads and Raft's own messages wait for neither.
//
// A batch is sent again when the leader changes or has been silent for 1.5 s, not counting the time
// in a link's queue, and fails after 4 s. So a command can be applied twice, and every command is
// idempotent. It is never applied after its caller has been told that it succeeded.
//
// Reads go to the leader too. It confirms with a majority that it still leads, once for all the reads
// that wait, and then runs them behind the entries committed so far. No lease or clock is trusted. A
// voter that forwards a read is part of that majority, so of three voters nobody more is asked. A
// barrier does the same, and then waits until the asking node's own copy has caught up. Front ends use
// it on the directory. A copy applies committed entries before its own disk has them, so a barrier
// does not wait for that disk. A read of a member's totals or history runs alongside its barrier, and
// is made again if the directory changed meanwhile.
//
// # Limits
//
// Each limit is followed by its value, and by what happens past it.
//
//   - One command or query: 16 MiB; refused for good.
//   - Unanswered requests on a node, for announces, other commands, queries and barriers each: 32,768
//     a group, and 64 MiB in all; try again.
//   - A leader's commands that are not yet applied: 4 MiB for announces, 64 MiB for others; try again.
//     While its Machine is behind, also what that applies in 1 s, or 8 s for others; announces wait at their node.
//   - A leader's unanswered reads: 4,096 batches or 32 MiB; try again.
//   - Bytes waiting for a link whose last half second is unacknowledged (Linux): 32 KiB; announces
//     wait, and fail after 4 s; all else is sent.
//   - Announces under way to a leader whose link has had a queue in the last minute: a window of 512
//     or more; they wait, and fail after 4 s.
//   - Entries waiting for a node's disk: 128 MiB; its leaders say try again.
//   - Committed entries waiting for a follower's machine: 96 MiB; it takes no more, and catches up
//     later.
//   - Snapshots that a node takes, and sends: 1, and 2 of each kind of group, at a time; the rest wait.
//   - Nodes: 64; refused.
//
// # Leaders
//
// A leader sends heartbeats every 100 ms, and steps down after one to two seconds without a majority.
// Followers give it up after 1 s of silence, or 300 ms if its connection has broken. They count only
// time in which they ran themselves, so a node that was starved or paused accuses nobody. They then
// campaign in the roster's order of preference, 200 ms apart, with a trial vote first. Where a
// majority is far away, the waits of an election grow with the measured round trip.
//
// Four times a second every node tells every other which replicas it has, which it leads and whom it
// hears. A leader hands its group over when another voter has been better for 1.5 s, or for 0.4 s if
// that reaches more nodes or the leader is sick. The first of these that differs decides:
//
//  1. It is not stopping, being replaced, damaged or different from the others.
//  2. It is not sick.
//  3. Its clock is within 2 s of the median, and in the last 10 s its disk has not had three syncs in
//     a row over 150 ms, or one over 2 s. A slow disk does not count while a majority needs it for a missing voter.
//  4. It has working links to more nodes.
//  5. It is not on probation or catching up after a start, and its link and its Machine are prompt.
//  6. It comes earlier in the roster's order. While the first is expected back, only that one counts.
//
// # Sick nodes
//
// Package health says which nodes are sick. A sick leader that has not handed over after 2 s is voted out,
// and one with a backlog at once. While the node is on probation each leader takes at most 20,000
// of its announces a second, since they come in bursts.
//
// /readyz fails on a sick node whose p99 is over 200 ms or whose links have a backlog, and for up to
// a minute on one that is catching up after a start. It does so only while another node's passes.
// None of this bears on a promise.
//
// # A node that comes back
//
// Raft assumes that a voter remembers what it acknowledged. An empty or restored disk does not, and
// would let a majority elect a leader that lacks acknowledged writes.
//
// So a restarted replica takes no Raft message until one of three things clears it.
//
//   - The clean-restart marker: The process restarted and the machine did not; A file in memory, outside the data
//     directory, holds the log's last position and the replicas that were current. If the disk ends
//     there, they still are. If it is behind, all its replicas are given up. They fall back into doubt if
//     another node knows of a later Incarnation.
//   - Its peers: After a reboot, or a power cut of the whole cluster; It asks every node, and needs a
//     majority without itself. A node that has lost the voter's state cannot answer for it. If the
//     leader has an acknowledgement that the log lacks, the replica is given up. Otherwise it moves
//     them on to a new term, takes that with its vote spent, and takes the end of the longest voter's
//     log as its floor. See inquiry, and "Recovery after a reboot" below.
//   - The operator: A machine rebooted while too many replicas are missing or empty, and the node's status has
//     needs_vouch; lanternhold cluster vouch, on that machine. If the disk was in fact restored, this
//     can lose acknowledged writes. It is refused for a disk that has moved or is behind its backup; see Surroundings.
//
// A replica that is given up starts again as an empty one. Its files stay until a snapshot replaces
// them.
//
// A new cluster's replicas start in doubt too, so it first serves when all its founders are up. To put
// copies of all data directories back, reboot the machines first. Otherwise every node knows its disk
// to be old, and waits for the others for good. A backup is the better way.
//
// A replica below its floor follows a leader, but does not campaign, and refuses candidates whose logs
// end below that floor.
//
// # Replicas that stop or differ
//
// A replica stops if its state machine panics, or on a committed command of a later feature level. It
// keeps its files, takes no part in its group, and tries again when its node restarts. The node's
// other replicas go on. A panic in a query or in scoring fails only that call.
//
// Every ten announce intervals, and at least every 10 minutes, each leader logs a checksum command.
// Every replica hashes its snapshot as of that entry, between later commands. One whose hash is not
// the majority's is marked differs in the status, and gives up the lead. It is not rebuilt unasked,
// since its files are the evidence. The archive is not compared; its own checksums guard it.
//
// # Snapshots
//
// A replica takes a snapshot when it has logged an eighth of what its last one held, at least 6
// MiB, and after 15 minutes at the latest. Within 40 s of the last it takes twice what that held. A node
// saves 24 MiB of state a second, and more only for a replica that has logged half of its own. A
// shard goes on applying meanwhile: it is encoded a piece at a time, and a command first sets aside
// the old form of what it changes. Writing and sending happen apart from the machine and from Raft's
// traffic. For up to 15 minutes a leader keeps older entries on its disk for a follower that lacks them, up to the
// snapshot's size or 64 MiB while it can reach that. For an absent one it keeps an eighth or 16 MiB, past which the snapshot is quicker.
// It sends the snapshot that it has, unless a quarter of that has been logged since.
//
// A node whose logs hold over 128 MiB releases applied entries from memory, and reads them back
// for a follower that needs them. A node that was away for over 10 s loads a shard only once
// it knows that no snapshot will replace it. When all nodes start, each first loads the shards that it is to lead,
// and none is ready until every shard's leader has applied its log.
//
// # Recovery after a reboot
//
// Call the rebooted replica A. A majority here never includes A, so it is both other voters of three, or three of the
// other four. During a change of membership it is a majority of the old voters and one of the new.
//
//  1. A asks every node for its term and the end of its log. Once a majority has answered, the fence is their highest
//     term plus one.
//  2. A waits up to 2 s for any voter that has not answered. With five voters it goes on waiting before step 4 if its
//     majority needs another unproven replica. That one may be an older copy too.
//  3. A asks again, with the fence. Each replica moves on to that term, syncs it and answers. A leader that this
//     deposes stands again at once, which costs about as much as a handover.
//  4. Once a majority has answered from that term or a later one, A takes their highest term with its vote spent. It
//     takes the end of their longest log as its floor.
//  5. Until its log reaches the floor, A does not stand, and refuses candidates whose logs end below it. While there
//     is no leader it repeats steps 2 and 3, and takes a lower floor if they give one.
//
// Terms also rise in steps. A voter grants a trial vote for term t only once it has t − 1 or a later term on disk,
// and the grant counts for no later term.
//
// If no majority can store a fence, because there are only one or two voters or a disk is full, A takes the answers
// of all the other voters without one, and then asks them all again. It also waits for those that an uncommitted change of
// membership would add. The proof, in journal/recovery-by-a-majority.md, then does not cover a silent leader that has just left the group.
//
// Once the roster has marked one of three voters dead, its vote is suspended until it is back or replaced. A then needs only the
// third voter's answer, and waits the 2 s of step 2. See suspension. A node that is dead for its disk answers from memory instead.
//
// A lone voter waits for every node that has joined its cluster. See outgrown.go.
//
// If the voters that have not rebooted are too few to meet every majority, all the others may be older copies. Disks that
// remember a continuous backup then wait for its follower, and stay in doubt if that is ahead of them. See BackupPositions.
package replica
