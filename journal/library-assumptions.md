# What the code assumes of its libraries and of the BEPs

## Problem

The replication layer uses etcd raft and Pebble in ways that their examples do not, and the announce port has an HTTP
server of its own. A wrong belief about any of them can pass every test and still lose a write. So each belief was listed
from our code, and then looked up in the other side's source: raft v3.7.0, Pebble v2.1.7, Go 1.26.8, and the BEPs at
bittorrent.org. "Read" means just that; the tests named were run.

Read these tables again before upgrading a library. The rows marked **fragile** rest on behaviour that no
documentation promises.

## etcd raft

| we assume | where we rely on it | what its source says |
| --- | --- | --- |
| `Propose` copies the entry's data, so the buffer can be reused. **Fragile.** | `replica/serve.go` | `appendEntry` clones each entry. A note beside it hopes to remove that copy. Every replication test would then fail. |
| Only append acknowledgements and votes must wait for the sync, the leader's own included. | `replica/ready.go` | `send` puts exactly `MsgAppResp`, `MsgVoteResp` and `MsgPreVoteResp` behind the append, and a leader acknowledges itself by such a message. |
| Stepping `MsgStorageAppendResp` before the sync lets entries be applied, and commits nothing. **Fragile.** | `replica/ready.go` | That message carries only the last index and term of the unstable log. Progress moves by `MsgAppResp` alone. The documentation asks for the sync first, so the simulator's power cuts are the real check. |
| An empty append that only spreads the commit index can be dropped. | `replica/ready.go` | Heartbeats carry the commit index too, and a heartbeat's reply makes the leader append again while a follower is behind or being probed. |
| A heartbeat's context is a little-endian count of `ReadIndex` calls, and a reply beyond that count would panic the leader. **Fragile.** | `replica/message.go` | `read_only.go` encodes it so, and slices its queue by the acknowledged count without a check. |
| A lone voter answers `ReadIndex` before it has committed in its term. | `replica/read.go` waits itself | The test for a single voter comes before the one for a commit. |
| A heartbeat's commit index beyond the log panics a follower. | `replica/doubt.go` screens it | `commitTo` does. |
| A follower that is never ticked refuses votes until `ForgetLeader`. | `replica/election.go` | The lease holds while a leader is known and too few ticks have passed. `ForgetLeader` clears the leader, except with lease-based reads. |
| `Campaign` does nothing while a change of members is unapplied, or on a learner. | `replica/election.go` retries | `hup` returns in both cases, with no error. |
| A second change of members that comes too early is no error. | `settledAt` in `replica/reconcile.go` | It fails a check against the applied index, and is not proposed as a change. |
| Proposals fail during a handover. | `replica/serve.go` keeps them packed | `ErrProposalDropped` while there is a transferee. |
| Apply responses may come late. | `replica/apply.go` lets a follower wait | They are taken in any term. `MaxCommittedSizePerReady` bounds what is outstanding. But while a change of membership is unapplied, `hup` refuses to campaign, also for a transfer, so those never wait. |
| A snapshot that does not list its recipient is ignored. | `offerSnapshot` waits for a newer one | `restore` returns false. |

## Pebble

| we assume | what its source says |
| --- | --- |
| With its log off, a crash leaves a prefix of the commits. **Fragile.** | Memtables are flushed oldest first, as a prefix of their queue. The option's own comment calls it untested, so `TestCrashLeavesTheArchiveAtItsMark` tests it. |
| `AsyncFlush` covers every commit that has returned. | It takes the commit lock, and returns the channel of the newest memtable. |
| A failed flush is retried for ever, so waiting for it would hang. | `flush` reports the error and schedules itself again, with no pause. We stop the node instead (`TestFullDiskFailsTheFlush`). |
| Filtering blocks by log index cannot bring deleted keys back. | That is safe only for a filter that depends on the key alone, and ours does. Range deletions of skipped tables still apply. |
| The filter may let older keys through. | It may, so `writePages` checks each key again. |
| `Fatalf` must not return. | Commit and manifest errors call it and then carry on. The archive parks the caller, and the witness's spool exits. |
| The tables of a compaction are created with the category `pebble-compaction`, and flushes with another. **Fragile.** | The string is a literal in `compaction.go`, and no constant. If it changed, compactions would only stop yielding. |
| Resting in a table's `Write` rests the compaction. **Fragile.** | The write runs on a goroutine of its own, but behind an unbuffered channel and a 4 KiB buffer, so the compaction gets one block ahead at most. |
| Levels without a block size take that of the level above. | `EnsureL1PlusDefaults` copies it down. |
| `SyncData` is `fdatasync`. | On Linux it is. |

One rule of our own is just as easy to break: `archive.Group.Scan` commits the pending batch and moves the mark, so a state
machine that scanned during `Apply` would lose the rest of that entry's writes. None does.

## HTTP

| we assume | what Go's source says |
| --- | --- |
| A slow API handler is not cut off by `ReadTimeout` once its body is read. | The server clears the read deadline when it starts its background read. |
| A backup can outlast `WriteTimeout` by moving the deadline, without harm to the connection's next request. | The deadline is set anew for each request. |
| A socket handed to `os.NewFile` gets deadlines from the poller. | Only if it is already non-blocking, which our `accept4` sees to (`TestSlowClientIsCutOff`). |

The announce port reads no body, so it refuses `Transfer-Encoding` and any `Content-Length` but 0, and then closes. It
sends no `Date` header.

## TLS, the runtime and the kernel

| we assume | what the source or the manual says |
| --- | --- |
| `VerifyConnection` sees a verified chain at both ends, so it can refuse a removed node. | It runs after normal verification, on every connection (`TestRemovedNodeIsShutOut`). |
| The scheduler's metrics say whether a goroutine waits for a processor. | They count the run queues, under the scheduler's lock. A goroutine whose packet has arrived but was not polled is in none, which is why `yield` also rests when every processor runs. |
| A sleep of 1 ms lasts about that. | Only on an idle process. Otherwise it ends in a wait for a processor, so `yield` counts its rests by the clock. |
| Accepted sockets inherit `TCP_QUICKACK` being off. **Fragile.** | The option is documented as a hint that the kernel may undo. Losing it costs one packet. |
| `TCP_INFO` counts the bytes that the far kernel acknowledged, and those not yet sent. | It has both fields (`TestALinkThatCarriesNothingIsJammed`). A process that is paused still acknowledges until its buffer is full, so silence, not lag, finds that. |
| The runtime starts no collection of its own before seven tenths of the way to its goal. **Fragile.** | `minTriggerRatioNum` is 45 of 64. If that fell, collections would only come off their shared beat. |
| A thread whose priority was lowered runs nothing else, and passes it to no new thread. | A goroutine that ends while locked takes its thread with it, and a locked thread has another start any new ones. |

## BEPs

| BEP | checked | result |
| --- | --- | --- |
| 3 | Keys are sorted. A `failure reason` needs no other key. `event=empty` is no event. The info hash is taken over the file's own bytes. | As written. We ignore `ip`, on purpose. |
| 6 | Exactly one of have-all, have-none and bitfield comes first. A choke no longer rejects requests. A cancelled request may still be served. | As written. The BEP wants the connection closed at an unrequested block; a witness counts it and allows 128, since its sender has counted it too. |
| 7 | `peers6` has 18 bytes a peer. A client announces once for each address, under one peer id. `ipv4=` and `ipv6=` are discouraged. | As written. Both parameters are ignored. |
| 21 | A partial seed is among the `incomplete`, and a scrape must add `downloaders`. | **We were wrong.** It was counted as `complete`, so a torrent that nobody held whole looked seeded, and `downloaders` was missing. Fixed. |
| 23 | 6 bytes a peer, in network order. | As written. |
| 31 | `retry in` counts minutes. | Only the BEP's opening could be read. Two independent descriptions of it say minutes, and we send 1, which is harmless in any unit. No stock client that we run reads the key. |
| 48 | `files`, keyed by raw hash, with `complete`, `incomplete` and `downloaded`. | As written. Unregistered torrents are left out, on which the BEP is silent. |
| 52 | The v2 hash is SHA-256 of the info dictionary as the file has it, and trackers get its first 20 bytes. | As written. |

Run, not read: given a hybrid torrent, libtorrent 2.0.8 announces twice, under the version 1 hash and under the version 2
one, with the same peer id and counters. Registering both hashes would count each byte twice.

## Limits that met each other

Most of what this reading found lay between two parts that were each right alone. Each has a test that failed first.

| what was assumed | what happened | now |
| --- | --- | --- |
| Merging an impatient peer's claims bounds a window. | Claims never merged across a stop. One peer at 500 announces a second made 61 MiB of inputs in about an hour, and a reply over 62 was refused, which stops the shard's finalization for good. | Past 400,000 claims they merge anyway (`TestAFloodCannotSwellAWindow`), and a leader's replies to itself have no limit. |
| Chunks of findings bound a log entry. | The carry rode whole in the last one: 11.6 MiB for 60,000 members with a ring among them. A command holds 16. | It travels in pieces (`TestAStormsBooksReachItsNextWindow`). |
| 4,096 peer ids a member and torrent bound memory. | That is 600 million records for one passkey on 150,000 torrents. | A member's spare ids are bounded over all torrents. A count of all its records was the other option, but needs a map entry for every member in every shard. |
| Housekeeping is short. | It took one command for each window behind a conviction, 20,020 in the test, in the loop that also spreads the pause switch. | One command a shard, and eight rounds a turn (`TestTendIsShortAfterAConviction`). |
| A shard that can freeze its state is asked to. | The node's wrapper hid the optional interface, so only benchmarks took that path. | The wrapper passes it on. |

We expected absurd counters and reports to overflow something between the stages. They did not: 1,500 seeds of
`TestNonsenseLeavesTheBooksSound` kept every total sound, and 40 of them run with the tests.
