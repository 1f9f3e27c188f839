// Package canary finds ghost leechers, which download and do not report it.
//
// A canary is a witness's endpoint in one member's peer list. It holds no data, and needs none, because a
// client announces each new piece to all its peers. A member is told two, of different machines, and only
// what both saw counts.
//
// The Fleet has the machines' endpoints. A torrent's Book has a record for each member that was told some:
// what it announced, what it showed, and what it was charged. The Book tells each window what is unreported,
// and the scorer answers with the gap that it overlaps and with what it has charged.
//
// A ghost can pose as a seeder, so a seeder gets canaries too if it is new to a swarm with leechers, or if its member
// has another hidden download. About one new seeder is taken for each leecher.
//
// A caller belongs to a member if it has the address of that member's announce, or if it called the member's two
// endpoints and no other. The second rule traces a leaked peer list.
//
// Every charge waits for staff, since a thief of the passkey, a neighbour or two lying machines can stage any pattern.
// An order takes effect once, for no more than staff were shown, and lapses with the next window.
//
// A charge is what was seen and not reported, up to the swarm's gap during the download and the six intervals after
// it. It is added to the member's downloaded, at the lowest multiplier of its announces, and so reaches the feed and
// the bridges like any download. The next window pays the seeders. The same run's later reports are set against
// the charge, and a new run's only where the two together exceed what the member has fetched.
// Less than a 32nd of the torrent is ignored, and so is as much as its pad files take. No charge changes a standing.
//
// While a case is open, its bytes stay held and count as explained. So they make no seeder suspect that has a record
// or has sent a witness a good piece.
//
// A hybrid that is registered under both hashes gets no canaries. A witness hangs up on a member that its own machine
// is auditing, since many clients take one connection from an address. Sightings wait in a witness's memory, so a
// crash loses those that the cluster has not taken.
package canary
