// Package witness runs one witness host. Its witnesses are real BitTorrent
// peers that go where the cluster sends them, download, and report what each
// remote gave them.
//
// The machine polls for tasks, which also renews its lease. A task is either a
// stay, which takes whole pieces and reports what came, or a trial, which sends one
// request of a secret length. Two rules keep a fault here from harming a member:
//
//   - No task runs twice. It is noted on disk before it begins, and the cluster gives a
//     new holder of the lease none that an earlier one may have begun.
//   - A final report is a promise that it is complete. A task that a crash cuts short
//     never gets one. A session's last draft is delivered, and the rest counts as missing.
//
// # Limits
//
// Each limit is followed by what happens past it.
//
//   - 4,096 tasks at once, or 1 GiB in the spool: New tasks are left undone.
//   - 100 connections in one session, 50 from one address: More are refused.
//   - 256 handshakes at once on one port, 10 s each: More are dropped.
//   - 1 MiB of requests on one connection, outside probes: It waits, so one remote shows at most 1 MiB
//     per round trip.
//   - 2 bad pieces, or twice that limit in blocks that nobody asked for: The connection ends, and that
//     endpoint is not dialled again in this session.
package witness
