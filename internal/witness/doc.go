// Package witness runs one witness host. Its witnesses are real BitTorrent
// peers that go where the cluster sends them, download, and report what each
// remote gave them.
//
// The host polls for tasks, which also renews its lease. A task is either a
// session, which takes whole pieces and reports what came, or a trial, which sends one
// request of a secret length. Two rules keep a fault here from harming a member:
//
//   - No task runs twice. It is noted on disk before it begins, and the cluster gives a
//     new holder of the lease none that an earlier one may have begun.
//   - A final report is a promise that it is complete. A session that a crash cuts short
//     never gets one: its last draft is delivered, and the rest counts as missing. A trial notes on disk
//     that it is about to send its request, so a crash leaves it a true report.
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
//   - About 2.3 MB that nobody asked for, from one dialled endpoint or over all of one host's calls: Nothing
//     more is read from it in this session.
//   - Twice the take and 32 MiB of payload from all callers together: Their connections end.
//   - The monthly cap, by blocks that nobody asked for: The session ends at once.
//   - 1,024 uTP openings or 16 MiB of unread datagrams from one host in two minutes: Its datagrams are dropped.
//   - 2 torrent files being fetched: Other tasks wait. Tasks share the last 64 MiB of piece hashes.
//
// # On the wire
//
// A session ends when it has its take or its time is up. Pieces that it has begun get up to two
// more intervals to finish. It reports in the log's time. In a report, received is all payload,
// and pieces is the part that verified, once the remote has sent a drawn one (wire.Challenge).
// wanted_ms leaves out the time in which the host's own budget or that draw held it back. What a host
// has taken from an endpoint is forgotten after 32 days without contact.
//
// A probe is a session that measures an uplink. It tries four connections with up to 250 requests
// on each, and stops asking five seconds after the first block. Its unchoked_ms is the time from
// the first block to the last.
//
// A trial never sends a second request, even after a crash. It dials the member first, by uTP and
// then by TCP. If both fail it opens a random port that answers only the member's announced addresses,
// and counts the connections there. It resets the connection five seconds after the request.
//
// If it has dialled by uTP, it takes the answer one packet at a time, among packets that elicit
// acknowledgements. Otherwise it uses the smallest receive buffer and reads nothing. That keeps a
// client which calls by uTP from counting more than about 2 kB, and Transmission calls again after the
// reset. Neither harms an honest member, but both make a cheat lose bets.
//
// By uTP it takes one packet every 200 ms, and makes the member send about 25 packets whatever the length. Their
// sizes still show t in the byte counters of a machine that has no other traffic. On a round trip of over 200 ms the
// longest request does not get through in time, and its bet is lost.
//
// Tools such as PeerBanHelper ban a peer that has taken more than the progress it shows. So on torrents of 50 MB or
// more, a machine shows each peer as many pieces as it has taken from it, and takes less than one copy. The verdicts
// assume that cheats still recognize its address.
//
// # The drawn piece
//
// A member that picks the piece needs to store only that one. So the witness draws one piece in secret, and reports
// none of a peer's pieces as good until that one has come. A draw that falls on one of a few pieces that the peer
// singles out is made again, once. It then stands through chokes, rejects and new connections. Each endpoint of a
// task comes with its member's left.
//
// A seeder is asked for the piece even if it does not show it, which suits lazy bitfields and rTorrent's initial
// seeding. A super-seeding libtorrent rejects that request, so it is told that the witness lacks only this piece, and
// then offers it. Waiting counts against a peer only for pieces that it shows, and not while the witness declines
// pieces that it allows fast.
//
// While a choke keeps the drawn piece from it, the witness repeats its interest four times a second, up to 120 times
// on a connection. A busy aria2 then unchokes it sooner.
//
// # Failures
//
// The process exits if its token is refused or the spool cannot be written. An event that the cluster itself refuses
// is logged and dropped. After any other failure, such as a proxy's refusal, the events go to another node or wait. A
// torrent shard that is away holds up only its own tasks and reports. A process that finds its spool damaged logs an
// error, delivers what lies before the damage, and leaves undone the tasks that it may have begun.
//
// Unless you give --spool, the spool is a folder under $STATE_DIRECTORY, $XDG_STATE_HOME/lanternhold or
// ~/.local/state/lanternhold, or else in /var/tmp. It is named after the machine's first token, and only one process
// can open it.
package witness
