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
package audit
