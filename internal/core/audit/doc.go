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
//
// # The budget
//
// Each purpose stops when the given share of the budget is spent.
//
//   - Possession audits, watches, and serving audits at random, which get 5%: 100%.
//   - Probes: 90%.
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
package audit
