// Package audit decides where witnesses go.
//
// Each round reads the witness hosts and staff's orders from the directory, the members
// worth auditing from the member shards, and their swarms from the torrent shards. It then
// assigns two sorts of work.
//
// Closed audits (trial.go) take at most one block each, so they are outside the budget of
// bytes, and nothing can starve them. Each is numbered by the member's shard, and only then
// is its length drawn. That is what lets the judge bet on the draw.
//
// Everything else takes whole pieces, and shares the budget (budget.go): possession audits
// of free downloads, probes of storms, watches of fresh torrents, serving audits by the bytes at stake, and
// serving audits at random.
//
// Storage audits (storage.go) are planned in rounds of their own, within a budget of their own.
//
// The planner keeps nothing between rounds, so a new leader carries on where the old one stopped.
// Each step of a round calls its shards side by side.
//
// # The budget
//
// Each purpose stops when the given share of the budget is spent.
//
//   - Possession audits, watches, and serving audits at random, which get 5%: 100%.
//   - Probes, and possession audits of downloads that were not asked about in time: 90%.
//   - Serving audits of members with held bytes, the most held for each byte taken first: 95%.
//   - Serving audits of other members that claim upload: 85%.
//
// A round considers up to 8,192 members with held bytes, drawn anew by those bytes, so lasting
// suspects take turns.
//
// # Who is tried
//
// The planner runs on the directory's leader. Suspects, members with a usable trial and members
// with a fortieth of their claims held are tried in up to 24 swarms at once, until a swarm shows no
// excess or three trials there tell nothing, which is twelve after an excess. A missing report is not
// counted. That swarm then rests for 48 intervals. Hosts take turns, but a discarded trial's host
// tries once more, and one that leaves a fifth more of its tasks unreported than others is passed over.
//
// A member is isolated only if it is suspect, has a usable trial or has a fifth of its claims held.
// An isolation is drawn when a suspect's trials show nothing, and no witness goes to it.
//
// In an idle swarm a serving audit counts the member's next two announces, which shows proxies that
// round their claims or inflate them late. Each watcher that staff ordered takes 128 pieces once.
//
// # Trials
//
//  1. The member's shard numbers the trial. The planner then draws a secret length t from 32, 64 … 16,384 bytes.
//  2. The member's next reply counts at least five leechers and opens the trial. The reply that ended its last trial
//     there can serve too.
//  3. The witness dials the member, at one of its seeding peers that claim upload. That is drawn, unless one has
//     shown an excess. It tries uTP for up to five seconds, and then TCP. If both fail, it opens a random port for
//     that address alone, and one reply names it.
//  4. Once unchoked, the witness requests t bytes, once, and resets the connection five seconds later. The member is
//     credited up to t + 16.
//  5. The first announce that raises the upload under that peer's id or endpoint ends the trial. A witness that has
//     not yet reported is then given the task with take_bytes 0, and sends no more than its report. That is waived if
//     this trial and the one before it were hasty: ended within half an interval, with no leecher listed.
//  6. If the trial has passed or was hasty, the peer's further rises are added to its result for up to 1.3 intervals.
//     A leecher or another audit ends this tail, so a suspect's next audit there waits for it.
//
// A trial is discarded if no request was sent. If another passkey announces the torrent from the same address and
// port, it is discarded before the opening, and a lost bet after it. It is also a lost bet if the named port did not
// get exactly one connection within a minute of the reply, or if the report or the announce has not come after two
// intervals.
//
// A restore uses no length that was drawn before its backup: a trial that had not opened is discarded, and one that
// awaited its claim is missing.
//
// Other leechers cannot have a trial discarded. No trial begins beside a watch or while the member is on a tour, and
// a later watch is kept from the member. Behind a proxy, a libtorrent or Transmission that cannot be dialled wins
// only seven bets of ten, so its referral takes longer.
//
// An excess cuts that swarm's interval to a sixth. A member that is referred because it cannot be dialled is tried
// every four intervals, unless staff order more. An isolation lapses two intervals after the last trial. In a drawn
// one, each interval is open to the leechers with probability 0.3.
//
// # Proofs
//
// A piece proves only what it was drawn from. It is a whole proof if its member has announced at least half of the
// torrent ever since it was asked. Otherwise it is a partial proof of the least that the member announced. A free
// downloader that then announces over twice as much is asked again, and so is a member of a storm whose surplus its
// proof does not cover.
//
// Each swarm's record names the free downloaders that owe a piece of that torrent (package possession), and the planner
// asks exactly those. If the budget falls short, a secret draw by the credit at stake decides. Outside storms a member's
// first three requests go before any trial in that swarm. In a storm, tours also ask those that upload.
//
// A storm's fastest members leave before they would unchoke a witness. So while it is choked, a tour takes one of the
// five pieces that libtorrent allows fast. Those follow from the witness's address and the info hash, so the cluster
// recognizes them, and counts one as a partial proof of next to nothing. In a storm, so is a piece that a watch gets.
//
// # Invitations
//
// A piece from an endpoint that several members announce, as behind one proxy or VPN exit, counts for none of them.
// And a member whose announces alone go through a proxy calls from another address. So a serving or possession audit
// invites its member if it shares an endpoint, which is then not dialled. Every second audit of a member that has
// sent no piece in that swarm does so too, and so does the first if closed audits could neither dial it nor get its
// call. Clients are slow to call an address that they have tried, so a member that cannot be dialled is sent the
// machines that it has not been shown, while there are any. If its held bytes wait for a piece, it is asked for one
// before closed audits use up the last of those.
//
// # Tours
//
// A tour keeps one witness in a storm for a third of an interval. The announce that shows a member's surplus books it
// on a tour, and its reply names that witness. A tour joins once in each address family that its machine has, under
// one peer id, and a member is shown the endpoint in the family that it announces from. The witness dials the member
// or takes its call, and hangs up once it has the drawn piece. A member whose surplus is still unproved is booked
// again, up to eight times, and after the storm its held bytes have it audited in that torrent, even if it has sent a
// piece of another.
//
// The fastest members finish and leave within minutes. So on torrents of 512 pieces or more, members are also booked
// as they arrive, while the tours have room to spare. That gives a partial proof, so one that then shows a surplus
// moves to another tour. Nine witnesses in ten may tour a storm, and a quarter once it is calm. A tour's word counts
// only for the members that were booked on it.
package audit
