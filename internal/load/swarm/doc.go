// Package swarm plays a community of light BitTorrent peers against a real
// cluster. They announce over HTTP and move real bytes over TCP under uplink caps,
// some of them cheat, and all of them record the truth.
//
// The whole plan follows from a seed. Each machine computes it and plays its own
// share of the members, so machines need no coordinator.
//
// # The plan
//
// Everything follows from --seed and the sizes that lanternhold swarm play --help lists.
//
//   - Uplinks are log-normal around --uplink-bytes-per-sec, with the spread of recorded swarms. A
//     fifth of the members cannot be dialled.
//
//   - Each member seeds --seeds-per-member of the --old-torrents, which nobody downloads.
//
//   - --releases come out during the first 60% of the run, and each draws a --crowd. If the cast has
//     rings, one of them is --ring-share of every crowd. Nobody leaves before the end.
//
//   - --storm-peers join one torrent from --storm-after on, within --storm-join, and announce every
//     --storm-announce-every from then on.
//
//   - anacrolix: Honest. Its bytes are moved by anacrolix/torrent.
//
//   - seedbox, racer: Honest, with 20 times the median uplink. A racer joins every release.
//
//   - blocklist: Honest. It refuses every witness.
//
//   - crashes, hidden-downloads, outside-peers: Honest uploaders that vanish from releases, report no
//     downloads, or also serve peers who never announce.
//
//   - ring, ring-everywhere, ring-subtle: Claims 11 times its upload on a release for 48 intervals;
//     the same everywhere; or 1.3 times on releases.
//
//   - ring-booking, ring-freeleech: As ring, and books the invented bytes as downloads. The second
//     does so on freeleech torrents.
//
//   - ring-hiding, ring-serving-witnesses, ring-informed: Refuses witnesses; serves only them on
//     releases; or inflates all but what it sends them.
//
//   - faker-unreachable-constant, faker-choking-constant: Claims a steady rate, and never serves. The
//     second answers handshakes.
//
//   - faker-unreachable-shown, faker-choking-shown: The same, only while the tracker shows it a
//     leecher.
//
//   - faker-proxy, jump: Triples its count; or adds twenty copies to one announce in fifty.
//
// The peers are lighter than stock clients. Each dials 4 others, accepts 16, has 4 upload slots with
// turns of 5 s, and picks pieces at random. Every announce, an anacrolix member's too, opens a new
// connection, and is repeated from node to node until it is acknowledged. Its latency runs from the
// first attempt. A process needs a file descriptor for each member, and about eight for each running
// download.
//
//   - eager, the default: 10 s; Tries every other node at once, then pauses for 0.1 s, doubling up to
//     3 s. No stock client presses this hard.
//   - stock: 30 s; Pauses for 5 s, doubling up to 5 min, as rTorrent does. The other stock clients
//     wait longer.
//
// # Many machines
//
// To use many machines, run the same lanternhold swarm command on up to 1,000, with --machines N and each one's own
// --index. Run it first with --prepare, which registers the plan and checks that every node answers and knows the
// torrents, and then with one --start time. Afterwards run swarm compare on all the --dir folders. With --control,
// it also compares the latencies with those of a bare handler (go run ./benchmarks/baseline -server port).
package swarm
